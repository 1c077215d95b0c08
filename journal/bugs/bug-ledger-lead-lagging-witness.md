# ledger lead 1: a distant witness never catches up with a busy log

**Fixed.**

- **Found by** an outside reading. One try on loopback had shown nothing.
- **How it showed.** In the simulation, a witness 150 ms away missed 128 blocks. It did not catch up in the 15 s that we watched, while large blocks kept coming.
- **Cause.** It was offered the oldest block that validators still had, and they forgot that one at the next block, before its parts could be fetched. A head is cosigned only with all of its parts.
- **Fix.** Validators keep four times as much as they offer.
- **Tests.** `a_distant_witness_that_was_away_catches_up_while_large_blocks_keep_coming`.
- **Cost.** Up to 12 MB more in each validator. A witness whose link is slower than the log still lags.
- **Rejected.** Cosigning without the parts that cannot be had. A witness cannot tell those that a quorum has from those that only it would keep.
