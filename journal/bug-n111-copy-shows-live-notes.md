# N111: `wallet balance` on a copy of a folder links the account to later channels

**Partly fixed.** `wallet balance` can still link the account to a running client's next channels if it is run on a copy that passes for the original: the file `wallet` alone put into a folder that a client has used, or a disk image outside Linux.

- **Found by** a tester of the fix for [P11](bug-p11-stale-balance.md).
- **How it showed.** On a backup of a running client's folder, it asked about all 6 of that client's notes, just after the account. A validator's disk then showed 3 or 4 of them opening channels, 3 times of 3. That fix had caused it.
- **Cause.** It took for granted that the notes' next user is a start, which exchanges them. A client that is running in another folder goes on spending them.
- **Fix.** `wallet.running` holds its own device, inode number and time of creation, and Linux's boot id, which a copy does not share. Notes are asked about only in the folder where their wallet ran, and so is known to have stopped.
  To refuse every file that has notes would close the rest, and leave no balance for any killed client or stopped prober. To ask about none brings back P11's wrong balance.
- **Tests.** `a_command_on_a_copy_of_a_running_wallets_folder_shows_none_of_its_notes` and `a_killed_wallets_own_folder_gives_a_balance_*`. `a_command_counts_what_was_spent_on_an_old_files_channels` expected a balance from such a copy, and now keeps no notes. `a_command_on_a_copy_that_passes_for_the_original_*` is expected to fail.
- **Cost.** A copy that has notes gives no balance until a client has run in it, or `wallet restore`. Nor does the original after a reboot. A clean stop leaves a client none.
- **Tries at breaking it.** The tester's cases, run again by its fixer. What is left was found on reading. No disk image was tried, and nothing on Windows. A tester's plain and hard-linked copies showed no notes. That tester found that the restore which the refusal advises shows the same notes: [N130](bug-n130-restore-shows-live-notes.md).
