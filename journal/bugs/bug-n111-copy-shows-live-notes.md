# N111: `wallet balance` on a copy of a folder links the account to later channels

**Fixed.**

- **Found by** a tester of the fix for [P11](bug-p11-stale-balance.md).
- **How it showed.** On a backup of a running client's folder, it asked about all 6 of that client's notes, just after the account. A validator's disk then showed 3 or 4 of them opening channels, 3 times of 3. That fix had caused it.
- **Cause.** It took for granted that the notes' next user is a start, which exchanges them. A client that is running in another folder goes on spending them.
  A first fix marked the folder and not the file, so the file alone passed for the original in any folder that a client had used. So did a disk image outside Linux.
- **Fix.** Once a wallet has exchanged the notes that it started with, its file names the device, inode number and time of creation of `wallet.running`, and Linux's boot id. Notes are asked about only where all of those match, so their wallet is known to have stopped.
  Where there is no boot id, every file counts as a copy. To ask about no notes at all would bring back P11's wrong balance.
- **Tests.** `a_command_on_a_copy_of_a_running_wallets_folder_shows_none_of_its_notes`, `a_command_on_a_copy_that_passes_for_the_original_*` and `a_killed_wallets_own_folder_gives_a_balance_*`. P11's tests put their old file back in its own folder, since a copy is refused whatever it holds.
- **Cost.** A copy that has notes gives no balance until a client has run in it, or `wallet restore`. Nor does the original after a reboot, after a kill in a client's first seconds there, or outside Linux. A clean stop leaves a client no notes.
  The wallet's file has a new format, and an older one is read back from the ledger.
- **Tries at breaking it.** A tester's plain and hard-linked copies showed no notes under the first fix. That tester found that the restore which the refusal advises shows the same notes: [N130](bug-n130-restore-shows-live-notes.md).
  No disk image was tried, and nothing on Windows.
  After the last change, a tester's plain and hard-linked backups gave no stale balance, and a killed wallet's notes bought no channel.
