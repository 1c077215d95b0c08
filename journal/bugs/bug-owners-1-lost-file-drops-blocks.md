# owners 1: an export without a file of notes also drops whole blocks

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** With `--declare-loss`, the export ended before the first use of a note since the last snapshot. A certified 5 GB was gone.
- **Cause.** [The fix of known 5](bug-known-5-lost-notes-file.md) would not guess the outcome of a block that reads the lost file.
- **Fix.** It replays every block as if the file were empty. An honest purchase or spend finds nothing there anyway. Only if an epoch would then settle otherwise than its certificate says does it end early, as before.
- **Tests.** `an_export_without_a_file_of_notes_keeps_every_block`.
- **Cost.** A transaction about a lost record has another outcome: a reclaim of such a note or a claim on such a channel pays nothing, and a second spend of such a note is paid from the forfeited ones.
- **Rejected, and wrong guesses.** We took stopping for the safe choice. It lost every block to spare a few transactions.
- **What is left (heals 1).** If a lost channel was claimed on since the last snapshot, and that epoch has settled, the export still ends early, which undoes the epoch and later transfers. The claim's rise needs the lost record, so no replay gives that epoch's root. The export says so, and `verify` says only that blocks may be lost. The epoch's rows have each relay's total, from which the rises might be rebuilt. `an_export_keeps_an_epoch_that_counted_a_receipt_of_a_lost_channel` is expected to fail.
