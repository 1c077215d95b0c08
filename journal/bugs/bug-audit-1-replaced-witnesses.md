# audit 1: restored validators refuse the blocks of the one witness that was not replaced

**Fixed.**

- **Found by** an outside test. It is a regression from [ledger 3's fix](bug-ledger-3-dead-branch.md).
- **How it showed.** Three of four witnesses had been replaced since the backups. Every validator stayed `rolled_back`, though the fourth had every block.
- **Cause.** One witness's blocks wait until a quorum has been heard, and only the old disk's list counted. Its other members were gone for good.
- **Fix.** A quorum of the list in the furthest certified head counts too, once every old witness that it still names has been heard.
- **Tests.** `the_one_witness_that_is_left_of_a_backups_list_gives_its_blocks_back`.
- **Cost.** If one of those is dead, and only one other has the blocks, operators must name a list without it.
- **Wrong guesses.** When heals 2's fix removed the 10-minute timer, we took it that only a dead branch relied on that. It had been hiding this wait too.
