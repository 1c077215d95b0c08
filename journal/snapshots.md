# Pruning the log without losing an epoch

## The problem

The ledger lives in memory, and Driftway's log grows by up to 3 GB an epoch. Restart time and disk must stay bounded,
a wiped validator must come back without trusting anyone, and settled epochs, which nothing else records, must last
for ever.

## Decisions

**Every validator snapshots at the same block, and they certify it.** The alternative was for each to snapshot when
it likes, and for a newcomer to compare several peers' hashes. But then no two need have the same height, and a
newcomer cannot tell who the validators are without the very state that it lacks. A certificate under the network's
one key needs nothing but the network file, and covers a list of chunk hashes, so a liar's chunk is caught on arrival
and fetched from somebody else. The same check guards our own disk at each start.

**In the middle of the epoch.** Its end is when the ledger is busiest and relays are waiting.

**No snapshot is signed before all earlier epochs are on disk.** So a certified snapshot means that a quorum has every
epoch whose blocks are about to be pruned. Relays do not wait for that file: they get their rows as soon as the summary
is certified, since until the next snapshot the log can make them again.

**A batch carries its own expiry.** A voter must keep the batches of a block that it voted for, and a lying leader can
name an old batch just before everyone prunes it, which would leave a final block that nobody can execute. Pinning
batches at each vote would work, if the pins were durable too. Instead a batch may be named only up to a height written
in it, and is kept until the log is pruned past that. Nothing about votes has to be remembered.

**A fetched batch brings its neighbours.** The engine hands over one block at a time, so a validator that is catching up
would spend a round trip on each, and across 200 ms that is no faster than the log grows. A peer therefore answers with
the batches that it stored next as well, which stay in a bounded cache until a block names them. We began with 128 KiB,
and dropped new batches once the pool was full. Working through Driftway's numbers (1.3 MB a block, four blocks a second)
showed that a restarted validator would then fetch more slowly than the log grew, for ever. Now it asks for 2 MiB at a time,
and writes new batches straight to disk, so that only those from its absence have to be fetched.

**The directory is saved after all.** It began as soft state, since relays announce once an epoch. Then a rolling
restart, which takes less than an epoch, would have emptied it on every validator: no seat could find a relay, and no
new user could get in. It is now written a few times an epoch.

## What it costs

Two snapshots and the log back to the older one are on disk. A snapshot must be fetched within one to two epochs, or it
is replaced under the fetcher: about 300 MB in ten minutes for Driftway. A validator that is down for less than an epoch
replays blocks and never needs one.

## A log that is still there

A wiped validator once took 22 s to answer again, in a network with a liar and 15 s epochs. We suspected the liar, since its forgeries were all
that the validator's log showed. But the liar had only made blocks few, so that no peer had pruned any. The validator replayed all 340, with a
sync or two for each, and on a busy disk that was slow. With 40 ms added to every sync it took 1.65 epochs.

A validator with no snapshot now asks for a peer's first, if the log is longer than 32 blocks, and gives that 2 s. The same run then took 0.43 epochs
(one run each). One whose disk is only old still replays, as far as peers keep the log.
