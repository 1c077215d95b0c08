# owners 1: an export without a file of notes also drops whole blocks

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With `--declare-loss`, the export ended before the first use of a note since the last snapshot. A certified 5 GB was gone.
- **Cause.** [The fix of known 5](bug-known-5-lost-notes-file.md) would not guess the outcome of a block that reads the lost file.
- **Fix.** It replays every block as if the file were empty. An honest purchase or spend finds nothing there anyway.
- **Tests.** `an_export_without_a_file_of_notes_keeps_every_block`.
- **Cost.** A transaction about a lost record has another outcome: a reclaim of such a note or a claim on such a channel pays nothing, and a second spend of such a note is paid from the forfeited ones.
- **Rejected, and wrong guesses.** We took stopping for the safe choice. It lost every block to spare a few transactions.
- **Since then.** This fix still ended early if an epoch would have changed. That was [heals 1](bug-heals-1-export-undoes-an-epoch.md), whose fix also removes the cost above.
