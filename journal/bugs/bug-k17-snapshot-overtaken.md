# K17: A wiped validator may never finish a large snapshot

**Fixed.**

- **How it showed.** By arithmetic: at Driftway's peak a snapshot of 3.4 GB lasts 100 to 200 s. It was then reproduced in the simulation, with one that lasts 20 s and takes over 30 s to fetch.
- **Cause.** Peers kept two snapshots, whoever was fetching one. A fetch that was overtaken began again, with a snapshot that would last no longer.
- **Fix.** A validator that is fetching a snapshot, or replaying the log after one, says which height it needs (`PeerMessage::Needs`). Its peers then keep that snapshot, its nullifiers and the log since, until they have 8.
- **What remains.** The fetch must end while 7 more are taken, which at Driftway's peak takes about 40 Mbit/s. A validator must be faster than that to follow the log at all.
- **Tests.** `a_snapshot_and_the_log_after_it_are_kept_for_a_peer_that_fetches_slowly`, which also checks that the extra snapshots go afterwards.
- **Cost.** A new peer message. One member, honest or not, can make the others keep 8 snapshots and the log since the oldest: about 31 GB at Driftway, where it was 8.
- **Tries at breaking it.** Read only: a false `Needs` can do no more than the stated cost, and also keeps a liar's unordered batches four times as long.
