# The last check of the promises

We listed afresh what the README and the guides promise, and held ce14b85 to it. `siege.toml` was written for this: it puts
faults on top of one another, with a validator lying throughout, where the other scenarios take them in turn.

    sudo target/release/tollgate-lab run scenarios/siege.toml --form live --no-control --out /tmp/siege

**No money was lost, doubled or made. Promise 5 and the catch-up target did not come through clean.** Neither the checker nor a
scenario was changed to make them pass, so `siege.toml` exits with 1, and `every-event.toml` often does.

## Every run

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

## Promise by promise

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

## What did not hold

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

## A false alarm

One run reported a lost receipt: block 831 acknowledged 5,477,979 bytes, and a read "asked 572 ms later" showed 4,992,620, also in
block 831. The record shows a user asking 2.5 s *before* the acknowledgement, and the same question then passing through two relays.
Each relay's tap timed it from its own forwarding, and got the outcome that the log already had. Later reads show the full total.

The checker should time a query from the first sight of its digest. It does not yet, so it can cry wolf when a slow read is retried.
