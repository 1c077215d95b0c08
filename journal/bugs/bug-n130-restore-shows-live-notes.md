# N130: `wallet restore` on a copy of a running client's folder links the account to later channels

**Fixed; one note is a limit.** With [purses](../wallet-machine.md), notes are spent in order, so a restore shows only the first unspent one, and puts that into a purse that it has shown anyway: `a_restore_shows_one_unspent_note_and_that_goes_into_a_purse_which_it_has_shown`.
Another device that is running may put that note into a new purse, which timing then links to the account. No question about a note leaves a trace that it could see.

The rest tells how it stood before. If another client of the same key is still running, validators can link the account to any channel that it opens after a `wallet restore` has asked about the notes and before that has exchanged them, and so to its next channels if the restore is cut off.

- **Found by** a tester of the fix for [N111](bug-n111-copy-shows-live-notes.md).
- **How it showed.** `wallet balance` refused a backup of a running client's folder, and advised a restore. That asked about the client's 6 notes soon after the account, and a scan of a validator's disk later found them 3 times beside a relay's id, in 3 runs of 3.
- **Cause.** The restore asks about the notes and exchanges them. The running client is not told, and still offers them for channels. Even a refused opening names its relay. A second device's start does the same.
- **Fix.** Before an opening, a wallet asks whether its notes are spent, unless it ordered them in the last 3 s. If they are, and not on this channel, it recovers and uses new ones.
- **What is left, and why.** A question leaves no trace in the ledger, so notes that were shown and not exchanged look untouched. To show them only by spending them would take a transaction for each note of two generations, and a validator can still see one and drop it.
  A warning that the restore leaves first would have to be read before each opening, and would then join all of those. Neither was built.
- **Tests.** `no_note_that_a_restore_on_a_copy_shows_is_offered_for_a_channel`, which now parks the notes as the command does. Expected to fail: `no_note_that_a_restore_shows_before_it_is_cut_off_*`, and that first test as it was, `no_note_that_a_restore_has_shown_*`.
  Two tests that counted what an opening shows now expect the question, about exactly the opening's notes.
- **Cost.** An opening from stock takes one more read through the log, so it takes twice as long, and in a flood of reads it takes 2 ms of work. The client's recovery comes just before its next channel, so timing can link the two, as at a start.
- **Tries at breaking it.** The first tester's script now finds no shown note beside a relay. Through another's four restores on copies, two of them killed, only fees were missing.
