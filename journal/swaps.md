# Swaps

**The problem.** Credit flowed only from users to relays. At 400 Gbps the guide's whole supply gets there in 2.3 days. [The design](../docs/design/payments.md#buying-and-selling-credit) is a hash-locked swap. The options that lost were reasoned through, and not built.

| Question | Chosen | Lost, and why |
| --- | --- | --- |
| Swaps, or a vault that checks certificates? | Swaps | A leaked or retired key would empty one pool, and the supply would need minting |
| Who holds the preimage? | The seller of credit | If the buyer reveals it on the ledger, a halt just afterwards hides it while the chain's deadline runs |
| What does a lock's time count? | Settled epochs | On the wall clock, a halt uses up the buyer's day |
| What happens at expiry? | The sender may ask for a refund | An automatic one leaves an honest seller with both halves if both parties are away |
| Who pays in first? | The customer, with a buyer's consent as a second condition | If the exchange locks first, free orders tie up all its credit for 30 hours |
| How does a buyer pay? | A plain transfer to a `CREATE2` address | A call needs a key, gas and a node inside the client, behind the firewall |
| How is a seller reached with no credit? | Mailboxes on the ledger | Relays that forward to any exchange are a free proxy, and a founders' list is not "anyone" |
| Where is locked credit counted? | In `escrow` | A new part of the supply would change the encoding of old summaries |
| Which libraries? | `k256` and `alloy-rlp`, the only two new crates | All of `alloy`. Every argument of the contract is one word. |

## Wrong guesses

- **One field for both a hash and a signer.** A seller could pass her own address off as a hash, and claim with a preimage that opens no lock. This was found by reading. They are two fields, and a test tries it.
- **Six appeals for a refund, however they fared.** Crashing at every action showed that a buyer used them up while her exchange was away, and her tokens stayed in the vault. Only those that reach a running exchange count now.
- **A chain is always current.** A test whose two clocks were a week apart waited for hours with its credit locked. A sale now refuses to begin on a stale chain, and an exchange withdraws its prices.
- **A form sends the button that was pressed.** The pages' script disabled it first.

## One run behind a firewall

A devnet of 4 validators and `anvil`, with 1 s blocks, ran unoptimised on 4 busy cores. `nft` let a user with no credit reach only the relays' ports. She paid for 20 purchases of 1 GB at once.
After 15 claims the exchange was killed and started again, and two validators were frozen for 20 s. All 20 were done 55 s after the payments, the exchange had exactly their price, and `verify` passed. A claim took 199,000 gas.

## What is left

- No real chain, HTTPS node or outside audit. An exchange has not been run with more than 20 swaps at once, or with a flooded mailbox.
- Exchanges now watch each other's orders, for [a buyer who loses her folder](walk-through.md#a-buyer-who-loses-her-folder). They save those, but [a flood can push an unpaid one out](bugs/bug-j59-orders-only-in-memory.md).
- A recipient cannot release a lock early, so a declined sale waits for 30 hours.
- Swaps are in `wallet swaps`, and not in `wallet history`.
- A halt of the chain for over 3 hours, just after a claim is sent, lets a dishonest buyer keep both halves. A deadline in blocks as well as time would stretch that to about a day.
