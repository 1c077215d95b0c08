# N178: A relay that waits for one past epoch is barred, and shows an old score

**Fixed.**

- **Found by** a tester of the fixes of [N164](bug-n164-damaged-before-a-restart.md) and [N173](bug-n173-relays-wait-for-a-lost-epoch.md).
- **How it showed.** A restart's only survivor had damaged rows of two epochs, and one founder was away. A relay that had been off since before them was barred for open probe channels in each of 27 epochs, while it showed a score of 50 Mbps.
- **Cause.** Validators give such rows up only once every member is heard. A relay reads epochs in order, and closed probes' channels and learned its score only from the one that it had got to.
- **Fix.** After 8 failed tries at an epoch that is not the newest, it also reads the newest, once in each epoch. It closes the channels that this lists, shows its score, and says that its statement is behind.
- **Tests.** `a_relay_that_waits_for_an_old_epoch_closes_probes_channels_and_shows_the_newest_meanwhile`. In the first case, run again, the relay was scored at every look, and its statement had caught up 15 s after the founder's return.
- **Cost.** Two more questions in each epoch from such a relay. Its statement and a quota's recount still wait for the founder, and meanwhile show later bytes as settling.
- **Tries at breaking it.** A tester's loaded relay, waiting on two damaged epochs, was killed once and stayed scored. Its last statement matched the ledger's rows.
