# N130: `wallet restore` on a copy of a running client's folder links the account to later channels

**Open.** `wallet restore` lets validators link the account to the next channels of another client of the same key that is still running, so stop that client first.

- **Found by** a tester of the fix for [N111](bug-n111-copy-shows-live-notes.md).
- **How it showed.** `wallet balance` refused a backup of a running client's folder, and advised a restore. That asked about the client's 6 notes soon after the account, and a scan of a validator's disk later found them 3 times beside a relay's id, in 3 runs of 3.
- **Cause.** On reading: the restore asks about the notes and exchanges them. The running client is not told, and still offers them for channels.
- **Fix.** Not tried yet. The refusal now says to stop other clients first, which is no fix.
- **Tests.** Expected to fail: `no_note_that_a_restore_on_a_copy_shows_is_offered_for_a_channel`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
