# The last check of the promises

We listed afresh what the design, the README and the guides promise, recorded what clients sent and got back while nodes failed under
load, and held the record to each promise. The build was d8cfcf5. One fix to the relay came after it, so the main runs were repeated at ff770c6.

    sudo target/release/tollgate-lab run scenarios/siege.toml --form live --no-control --out /tmp/siege

**No money was lost, doubled or made, and promises 1 to 4 held in every run. Promise 5 did not come through clean:** relays with far more
demand than link still lose users, and `bad-night` lost one in its valid run on one machine. No scenario's limits, timing or seed were changed, and every run at these builds is below.

## Every run

Each had a virtual machine of 8 cores to itself, unless it says otherwise. Catch-up and rejoin are in epochs, and should be at most 1.

| Scenario | Build | Honest pay | Catch-up | by the old rule | Rejoin | The checker |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| `siege` | d8cfcf5 | 0.998 | 0.91 | 0.90 | 0.30 | Nothing |
| `siege`, seed 26 | d8cfcf5 | 0.998 | 0.99 | 0.98 | 0.33 | Nothing |
| `siege` | ff770c6 | 0.997 | 0.87 | 0.85 | 0.22 | Nothing |
| `every-event` | d8cfcf5 | 0.988 | 0.62 | 0.94 | 0.06 | Nothing |
| `every-event`, seed 23 | d8cfcf5 | 0.988 | 0.62 | 0.81 | 0.06 | Nothing |
| `every-event` | ff770c6 | 0.988 | 0.63 | 0.80 | 0.07 | Nothing |
| `bad-night`, **void** | d8cfcf5 | 1.006 | **1.25** | 1.24 | 0.31 | **Promise 5: 323 channels** |
| `bad-night` | ff770c6 | 1.000 | 0.60 | 0.59 | 0.14 | **Promise 5: one channel** |
| `bad-night`, on three machines | ff770c6 | 1.000 | 0.58 | 0.57 | 0.10 | Nothing |
| `epoch-edges` | d8cfcf5 | 0.999 | 0.77 | 0.76 | 0.15 | Nothing |
| `epoch-edges` | ff770c6 | 0.999 | 0.77 | 0.77 | 0.24 | Nothing |
| `bad-disks` | d8cfcf5 | 0.991 | 0.83 | 0.81 | 0.26 | Nothing |
| `bad-disks`, notes' generations of 3 epochs | ff770c6 | 0.994 | 0.87 | 0.85 | 0.25 | Nothing |
| `hard-ledger` | d8cfcf5 | 0.999 | 0.81 | 0.78 | 0.26 | Nothing |
| `hard-ledger`, full form | d8cfcf5 | 0.998 | 0.73 | | 0.20 | Nothing |
| `long-dark` | d8cfcf5 | 0.998 | 0.97 | **2.45** | 0.16 | **Promise 5: one channel** |
| `lost-seats` | d8cfcf5 | 1.000 | 0.00 | 0.60 | 0.01 | Nothing |
| `corners` | d8cfcf5 | 1.008 | 0.54 | 0.53 | 0.07 | Nothing |
| `thieves` | d8cfcf5 | 1.000 | | | | Nothing |
| `overload` | d8cfcf5 | **0.883** | 0.15 | 0.14 | 0.07 | Nothing |
| `crush` | d8cfcf5 | 0.995 | 0.76 | 0.76 | 0.10 | **Promise 5: one channel** |
| `collapse` | d8cfcf5 | 0.981 | 0.13 | 0.13 | 0.08 | **Promise 5: 18 channels** |

We [corrected how catch-up is counted](checker.md#what-catch-up-is-counted-from) in this round, so the old rule's figure is beside it, worked out afterwards from each run's notes.
Only `long-dark` passes by the correction: the old rule charges faults inside its partition for the rest of the partition. One siege's record holds about
250,000 acknowledgements, 30,000 reads of 5,500 channels, 7,500 notes and 90,000 reads of accounts.

## Promise by promise

| Promise | Result |
| --- | --- |
| 1. No saved receipt is lost or counted twice | Held, through power cuts of every validator, clocks in 1970, and old, wiped, garbled and full disks |
| 2. Nobody is paid more than was signed | Held. None of over 25,000 tricks worked |
| 3. A settled epoch is the same for everyone | Held, against over 900 double votes and 1,400 false payouts |
| 4. No score without a majority | Held, with seats killed, cut off, wiped and rolled back |
| 5. Funded channels work in a partition | Held in `siege` and `every-event`, cloned wallets included. **Broken** under overload, once in `bad-night`, and once in `long-dark` |
| Money is conserved; no honest stake is lost | Held. Each honest relay's balance followed its rows |
| Being probed earns nothing, and takes nothing else | Held: the ring gained 0 in `lost-seats`, and only named channels were netted |
| Anyone can check the books | A new reader verified every epoch then settled, in each scenario that has one |
| A damaged node answers within an epoch | Held, and no node died unexplained |
| One liar cannot hold a payout up for long | The longest wait beside one was 8.6 s live, and 18.8 s in the full form |
| The backlog is paid within an epoch of healing | Held in every valid run, but by as little as 0.01. See below |
| No user's address or destination is logged | None in some 4,800 lines of nodes' logs, 2,000 of them at the default level |
| A crash loses at most a second's earnings | Held where only processes died or lost power (0.62 s of a link at most). With old, wiped or garbled disks, up to 4.9 s |

Privacy from relays, the censor's costs, founding and the pages are not things that a fault run shows. They rest on [their tests](../docs/promises.md).
A score that cannot be inflated is promised too, and is [missed](../docs/threat-model.md).

## What did not hold

**Overload still costs users their relay.** With every link at a tenth (`collapse`) 18 users gave up on funded channels, and in `crush` one did.
[It is far rarer than it was](overload.md). In `overload` nobody was cut off and all was saved, but 12% of honest pay had not been paid when the run ended.

**`bad-night` did not pass on one 8-core machine, which it barely fits.** The first run's was 91% busy, where the first check's was 52%, and the lab's own network was behind 23% of the time.
Such a run measures the machine. Some of that is slower machines, and some is ours: `siege` on one and the same machine went from 56% to 63% busy in this round.
The second run, 78% busy, was just valid, and one user left a 7.6 Mbps relay whose streams brought nothing, at 4.93. One validator was paused and the quorum stood; the relay
was carrying about 60% of its link. We did not trace it. A third run, shared among three machines because the first was void, was clean,
which does not undo the second. None had a control, so none gives `partition_goodput_share`.

**A refused connection in `long-dark`.** The relay had left six epochs before and come back at another address, and the user probably tried the old one. The lab excuses that
only if the user had not signed to the relay since it began to leave. We did not widen the excuse to fit.

**Catch-up has no margin, and can pass 1.** It is the half epoch by which an outage stretches an epoch, the time to restart, and a grace that a liar can draw out.
Before the last builds we ran 21 scenarios of nine faults drawn at random. No promise was broken, but in about half of them it read between 1.03 and 1.8. Most had
a second outage before the first was settled, or one that healed within seconds of an epoch's end. One found a real bug, since fixed. With two of four validators wiped at once it is 1.4.

**One false alarm came after these runs.** The new check of balances took the burning of 275 units of idle dust for a loss, in a 20-epoch full run. It now allows
a whole balance under the smallest note to go, and nothing else. That run was not repeated.

## History: the first check, at ce14b85

We listed afresh what the README and the guides promise, and held ce14b85 to it. `siege.toml` was written for this: it puts
faults on top of one another, with a validator lying throughout, where the other scenarios take them in turn.

    sudo target/release/tollgate-lab run scenarios/siege.toml --form live --no-control --out /tmp/siege

**No money was lost, doubled or made. Promise 5 and the catch-up target did not come through clean.** Neither the checker nor a
scenario was changed to make them pass, so `siege.toml` exited with 1, and `every-event.toml` often did.

### Every run

Each had an 8-core machine, or shared one with another. Two sieges at once were too much for it.

| Scenario | Build | Honest pay | Catch-up, epochs | Rejoin | The checker |
| --- | --- | ---: | ---: | ---: | --- |
| `siege` | ce14b85 | 0.998 | **1.68** | 0.33 | Promise 5: 24 channels, all taken by a clone |
| `siege`, void | ce14b85 | 0.998 | 1.77 | 0.37 | Clones again, and one false alarm on promise 1 |
| `siege`, void | earlier | 0.997 | 1.75 | 0.41 | Promise 5: 27 channels; those listed were taken by a clone |
| `every-event` | ce14b85 | 0.989 | 0.82 | 0.11 | Promise 5: two channels, at a throttled relay's overload |
| `every-event` | ce14b85 | 0.988 | 0.83 | 0.10 | Nothing |
| `every-event` | earlier | 0.989 | 0.79 | 0.07 | Promise 5: one channel, likewise |
| `thieves` | ce14b85 | 1.000 | | | Nothing |

### Promise by promise

| Promise | Result |
| --- | --- |
| 1. No saved receipt is lost or counted twice | Held, through a power cut of every validator and through old, wiped and garbled disks |
| 2. Nobody is paid more than was signed | Held. In the valid siege and `thieves`, none of 3,461 tricks worked |
| 3. A settled epoch is the same for everyone | Held, against 324 double votes and 202 false payouts in those two |
| 4. No score without a majority | Held. After half the seats were rolled back, 15 of 24 scores were withheld |
| 5. Funded channels work in a partition | Users got 80 Mbps of 80 with no quorum. Two exceptions, below |
| Money is conserved; no honest stake is lost | Held |
| Anyone can check the books | A new reader verified every epoch then settled |
| A damaged node answers within an epoch | Held, and no node died unexplained |
| The backlog is paid within an epoch of healing | **Missed** in `siege` |
| No user's address or destination is logged | None in some 7,000 lines of three sieges, at the default level |
| A relay's crash loses at most a second's earnings | Not shown by these runs. With disks also wiped, the worst relays got 0.94 to 0.98 of their pay |

### What did not hold

**A wallet cloned during a partition takes the first device's channels.** A channel serves one connection at a time, and the
newest wins. The loser does not take it back, which would be a tug of war, and cannot open another without the ledger. The
channel goes on working, and nothing is paid twice, but for that device the promise is broken.

**An overloaded relay can leave a stream without bytes for seconds.** In `every-event` the busiest relay is throttled to 0.3, and a
user gives up on it while *other* relays are cut off from the ledger. We hoped that serving streams in turn had cured this. It had
not. With the cut taken out of the scenario three users still gave up during the throttling, so the cause is load and not the
partition. The second channel in one run was refused a round trip later by a relay that had moved: probably the same user, trying
its standby at the old address.

**Catch-up can take 1.7 epochs.** The partition begins just after an epoch's end, before that epoch has settled. It settles six
seconds after healing, but what was carried meanwhile counts in the next one, which ends more than an epoch after healing.

### A false alarm

One run reported a lost receipt: block 831 acknowledged 5,477,979 bytes, and a read "asked 572 ms later" showed 4,992,620, also in
block 831. The record shows a user asking 2.5 s *before* the acknowledgement, and the same question then passing through two relays.
Each relay's tap timed it from its own forwarding, and got the outcome that the log already had. Later reads show the full total.

The checker [now times it](checker.md#when-a-read-begins) from when the question was made up.
