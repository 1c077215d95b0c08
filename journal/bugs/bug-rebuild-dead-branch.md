# rebuild: one witness's dropped blocks end the replay of the log before a restart

**Fixed.**

- **Found by** reading: the replay of [owners 6](bug-owners-6-backups-before-a-restart.md) took every witness for heard. It was then shown on the programs.
- **How it showed.** One witness held [blocks that a restore had dropped](bug-ledger-3-dead-branch.md). The network was restarted, and then every validator was restored from before all that, while the other witnesses were 20 s late. The epochs between the backup and the restart never came back. Nothing could fork, since an epoch is kept only with the ledger's root.
- **Cause.** After 5 s the replay executed the one witness's blocks, from which no true block leads on. It is tried only once.
- **Fix.** It begins again if, after believing a lone witness, it meets a later block with another parent, or settles an epoch otherwise than the handover. Up to that height it then takes only blocks on which enough witnesses agree.
- **Tests.** `blocks_that_a_restore_has_dropped_do_not_end_the_replay_of_the_log_before_a_restart`.
- **Cost.** A second replay, in that case alone.
- **Rejected.** Waiting for a quorum of the old witnesses, as a live log does. A restart may have dropped them for good, and one with no copies never says who it is.
