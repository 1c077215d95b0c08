# Seeded simulation: what it is, and what it found

## The problem

The faults that matter come in threes, within a few milliseconds: a disk rolled back just as a witness
loses power just as a leader proposes. Real processes meet those once in a long while, and never again.

## What runs

Commonware's runtime can run every task on one thread, in an order drawn from a seed, on virtual time.
The validator takes its clock and threads from a `Host` and its files from a `Disk`, so the real one runs
there: admission, batches, ledger, snapshots, archive, engine, and real signatures.

We did not use Commonware's simulated network or storage. Its storage is one disk for the whole
simulation, which loses power all at once. Ours is one for each machine, can be copied and restored, takes
time to sync, and after a power cut keeps a random prefix of each file's unsynced writes.

A **storm** strikes every second or so: a kill, a power cut of one machine or all, a rollback, a wipe, a
partition (sometimes one-way), delay and loss, a clock wrong by 0.9 s or an hour, a slow disk. Any number
may be down, but liars and lost disks together stay under a third. A quarter of the seeds have seven
validators and the rest four; two in five change the committee; one in three has a Byzantine member. That
is a pair of twins with one key, which equivocate, behind a courier that drops, delays and garbles what
they send, and forges parts of signatures.

| Under the storm | Checked |
| --- | --- |
| The engine and a toy chain, 30 s | No fork; equal bookmarks; no honest validator contradicts a vote; every certificate verifies; time is never ahead; all well within 40 s of calm |
| Real validators with a user, a relay and a reader, 40 s | No contradiction; an acknowledged receipt is in every later read; epochs are certified, equal everywhere, never early and never lost; money is conserved; the epochs count each saved byte exactly once |

The tests run 12 and 8 seeds, and one of each twice to show that it replays to the same digest.

    TOLLGATE_SEEDS=0..2000 cargo test --release --workspace no_storm -- --nocapture

A storm takes 2.5 s of CPU with the toy chain, and about 5 s with real validators.

## Results

| Commit | | Seeds | Failed | Well again after calm: median, worst |
| --- | --- | --- | --- | --- |
| before 8d71be6 | engine | 400 | 3 | 1.2 s, 10.4 s |
| 2dec5d9 | engine | 2,000 | 4 | 1.4 s, 21.5 s |
| 2dec5d9 | validators | 2,000 | 2 | 1.5 s, 18.3 s |
| 07df115 | engine | 2,000 | 0 | 1.3 s, 14.8 s |
| 07df115 | validators | 2,000 | 0 | 1.5 s, 16.2 s |
| 8eb697b | engine | 2,000 | 0 | 1.3 s, 14.8 s |
| 8eb697b | validators | 1,333 (seeds 667 on) | 0 | 1.5 s, 11.6 s |
| c574351, with pledges | engine | 2,000 | 0 | 1.4 s, 14.8 s |
| c574351 | validators | 2,000 | 0 | 1.6 s, 20.4 s |
| 86b1702 | [ambushes](amnesia-guard.md#the-gap-that-we-first-called-unfixable), four to a seed | 2,000 | 0 | |
| 1b737c7, with the shared overtime and the shortcut to a snapshot | engine | 2,000 | 0 | 1.4 s, 13.6 s |
| 1b737c7 | validators | 2,000 | 0 | 1.5 s, 25.4 s |
| 1b737c7 | ambushes | 2,000 | 0 | |

At 07df115 the validators' storms held 76,288 acknowledgements, 15,214 settled epochs, and 29,885 votes in
which the twins contradicted themselves. No storm has forked the log, lost a receipt or changed an epoch.

Since 1b737c7 only the validator's HTTP server has changed, which the simulation does not run.

A seed replays only at its own commit: a change to the code can deal a different storm. So a seed that
passes after a fix proves little. Seed 1278's bug was still there at 07df115, where all 2,000 passed.

## Bugs found

| Seed | What happened | Cause |
| --- | --- | --- |
| 1998 | Three honest voters stood still for 40 s. | One needed a block. Our adapter reported a request with no reachable recipient as sent, so the resolver waited 4 s for each absent peer that it drew, and drew nine. This slowed every catch-up while any validator was down. |
| 1278 | A healthy validator answered "catching up". | One liar's garbled report claimed a long, pruned log. Whenever a block took over 250 ms, that was believed. It now takes more than a third of the committee to put a validator out of service, and a test of its own says so. |
| 352, 302, 262, 1556, 1646, 1996 | A validator voted twice. | Two gaps in the [amnesia guard](amnesia-guard.md). |
| 317, 541, 545, 1714, 1742 | Simplex panicked. | The guard wrote votes into its journal. These and 302 are from a run that we stopped part-way. |
| (a scenario) | With slow links and disks, nothing was ever final. | [Fixed timeouts](engine.md#wrong-guesses). |
| 125, 293 | A sync failed. | The simulation's own: a dead machine's tasks ran once more, and saw its death as an error. |

To see that the checks bite, we removed the guard: 169 of 300 storms failed.

Our first storms for real validators were too harsh to be useful. Faults piled up, the log was still for
most of the time, and a storm saw nine acknowledgements. With lulls, and 40 s instead of 25, it sees 38.

## What it does not see

TCP and the handshake, real files, garbled blocks and full disks (Commonware panics at those, which would
end the whole simulation), HTTP, and anything about speed. The application's own files are durable at once.
Its runtime has one clock, which is why it missed the worst bug we had: a wall clock that
[stepped back](engine.md#wrong-guesses) halted the network.
