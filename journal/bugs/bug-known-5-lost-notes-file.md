# known 5: One lost file of notes makes a restart impossible

**Fixed.**

- **Found by** an outside test. [N152](bug-n152-damaged-nullifiers.md) had left it as a limit.
- **How it showed.** Two of four validators were lost, and `notes/0-4` was gone from every disk. No export succeeded, even with `--declare-loss`, so 8 kB took every balance with it.
- **Cause.** A lost file cannot be taken for empty, or its notes could be spent again, and the export knew no third way.
- **Fix.** With `--declare-loss` the export drops that file and every older one. A restart ends the era, so old notes can only be reclaimed, and a reclaim needs the record that the note was bought. A note that was spent in the lost epochs was bought in them or before, so it has no such record left. Notes bought later have both records, and are reclaimed as usual. For the blocks that read the file, see [owners 1](bug-owners-1-lost-file-drops-blocks.md).
- **What failed.** The first design was N152's: keep the lost file in the catalogue, unmerged, and let reclaims wait for a copy. But every reclaim of that era or an earlier one reads that file, so all would wait for ever, and a wallet deals with its old notes before it takes new ones. It also needed a mark in the stored catalogue. Answering "spent" for the lost file would have forfeited the later notes too.
- **Tests.** `a_file_of_notes_that_nobody_has_costs_a_declared_loss_and_no_balance`, `a_lost_file_takes_every_earlier_record_with_it_and_no_later_one`.
- **Cost.** Those unspent notes are lost for good, and their value stays in the supply's `notes`. No format changes.
- **A file of idle channels.** With `--declare-loss` the export closes those channels. Their records named their owners, so we first meant to burn the deposits. But each purse knows its total in channels, and a recount of the channels that are left gives exactly what it lost, which it gets back. Only receipts that were not claimed for over an hour go unpaid. Tests: `a_network_restarts_without_a_file_of_idle_channels_that_every_survivor_has_lost`, `a_lost_run_of_idle_channels_gives_its_change_back_and_leaves_every_other_channel`.
