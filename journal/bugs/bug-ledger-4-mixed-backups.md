# ledger 4: backups of different ages never bring back empty disks in a later era

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Two validators healed from their backups, and two empty ones stayed at height 0. With one backup, all healed.
- **Cause.** [J6's fix](bug-j6-first-snapshot-of-an-era.md) took a snapshot under a retired key only if no member offered another.
- **Fix.** If no new block has come, every member has answered, and over a third have nothing, the newest such snapshot is taken.
- **Tests.** `two_backups_of_different_ages_bring_back_two_empty_disks_in_a_later_era`.
- **Cost.** In that state, which is beyond the faults that the log bears, a liar with a retired quorum's keys could give the empty disks a false one.
- **Rejected, and wrong guesses.** Our first fix passed its test and failed with real programs. It asked that the empty disk know of no later block, and there the backups had healed first. Having the older backup vouch for the newer as it replays past it. A replay skips snapshots, and may be past that height before it hears of the offer.
