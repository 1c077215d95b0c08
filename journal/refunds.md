# Refunds: from a purse back to the account

**Problem.** With [purses](purses.md), credit went one way. A user of 45 MB had 1.2 GB that she could not give to a friend ([N229](bugs/bug-n229-credit-that-cannot-be-sent.md)), where the first release had promised 540 MB, and the rest back in six hours.
A purse can pay any account, but that names its owner.

**Decision.** An account can deposit notes. Spare notes go back that way, and a purse withdraws its surplus as blind notes first. [The client](wallet-machine.md#the-rules-that-keep-purchases-unlinked) has the rules.

## The options

Those that lost were reasoned, and not built.

| Question | Lost | Why | Chosen |
| --- | --- | --- | --- |
| Where does the phrase find notes on their way? | A second range in the account's memo | The account would have to write just before the purse does. And two devices that refund different purses overwrite each other's range, which loses credit. | The purse's own memo, written by the same transaction |
| The same | Keys from the purse's nonce | The ledger forgets an empty purse, nonce and all | A random salt in that memo |
| A memo is kept for ever | Leave it | 150 bytes of memory for each large download | An empty deposit erases it |
| Spare notes | Reclaim them | A second device sees the account rise, and counts them twice. If it asked about its notes at every rise, a stranger's payment could make it show them. | A deposit, which counts itself in the account's memo |
| The amount | All that is over the limit | An amount in steps of 64 KiB has about 15 bits, which name the purse | Whole notes of one size |
| `send` of more than the account has | Empty the purses too | To the last unit and at once, that links by amount and by time | It takes only notes. `wallet collect` does the rest, and its help says what that shows. |
| The limit with two lanes | 512 MiB | Two purses would leave no room for a spare note, so a payment would follow its withdrawal within seconds | 768 MiB |

A light user now holds one spare note, where she had two. When change comes back after she has bought it, it goes back unused. That is at most one more note for each that she spends, and the model of the disk has not been run with it.

## What the random histories found

They now collect and release too, and open channels of 1 GiB. They found five causes of wrong balances.

| Fault | Fix |
| --- | --- |
| A check read a purse's channels, another device renewed one, and the check then read the purse. The renewal was in neither, so the balance was 64 MiB short. | The channels must cover the purse's escrow |
| A prober that collected paid all its purses into the account openly, and a second device counted them twice | Only probes' purses go openly. The rest make refunds. |
| The same for its notes, which it reclaimed within their era | They are deposited |
| A repeated renewal was answered after its channel had closed. The file then had its price and not its change, and `wallet balance` showed that. | Such a file gives no balance until the purse has been checked |
| The ledger had forgotten a channel, and another device had refunded its change. That looked as if the channel had been used up. | Less change than the signed total leaves has the account read |

## A second device's spending

The outside check's `STALE` fails if a balance is too high for 1.4 s, also while a copy of the wallet spends. Part of that was ours: a review read only the channels that it knew, so the other device's new ones showed when they closed.
It now reads the shared purses too, and twice a second once that device has been seen to spend.

The rest is a limit. Until a device has shown itself, only polling could find it. Two million wallets that read their purses each second would be 500 times the ledger's load, and would show validators which purses go with which account.

A short run of that check (seed 7201, 3 minutes of clients' faults, by the change's author) gave neither `STOCK` nor `STALE`. The light user ended with 451 MB in notes and purses. It failed on `P2`, which was not traced: a one-hop user paid for 12 kB more than the 49 MB that passed.
