# A specification that is checked

## The problem

The only description of the wire was the code. The reference pages named the messages and gave no layouts, so nobody could have written a second
client from them. They had also drifted: one said that ledger requests were not encrypted past the relay, long after they were.

## Options

| Option | Why not |
| --- | --- |
| Generate the page from the Rust types | It is always true, and proves nothing about the prose: domains, byte orders, the handshake |
| Test vectors alone | They hold the code to its own past. A wrong page still passes. |
| A checker with its own copy of the types | It can agree with the vectors while the page does not |
| **A checker that reads its types from the page, and a live client** | Chosen |

So there are three links. A Rust test holds the vectors to the code, and fails if an enum gains a variant that has no vector. `check_vectors.py` holds the pages to the vectors.
`client.py` covers what cannot be a vector, since it is random or interactive: the handshake, sealed requests, resumption, two hops and paying.

Only the first is in `scripts/test`, where it takes 0.2 s. The others need Python packages, and have their own job in the workflow.

## What it showed

- The client worked against a devnet on its first run, with the hybrid key exchange, and then behind nginx with X25519. It signed for 20,000,205 bytes of a
  20,000,141-byte response and a 64-byte request, and the ledger saved exactly that. Its author had read the Rust, so this shows that the pages are right, and not that a stranger would find them enough.
- Six mistakes were planted in the pages: two fields swapped, two pairs of variants swapped, a domain, a width, and an extra variant. The checker failed on each.
- Writing down what a pass is showed a hole. Its proof expired after a day, but repeating the spend gave a new proof for a year, so a censor never had to buy again. The ledger now limits that to two days.

## What is left

- UDP flows, revoking a channel, hole punching and direct connections to validators are specified and not exercised. The draw and the validators' own messages are not specified.
- The inner hello is whatever rustls writes, and the specification now fixes those bytes. An update of rustls that changes them is a change of the protocol.

## A figure from the old pages

In `busy-honest`, where some links are full behind 400 ms queues, one payout in a hundred came an epoch late. The likely cause was a last claim that missed the grace, since claims have no priority on a relay's link.
