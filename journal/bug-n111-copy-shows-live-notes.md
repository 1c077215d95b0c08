# N111: `wallet balance` on a copy of a folder links the account to later channels

**Fixed.**

- **Found by** a tester of the fix for [P11](bug-p11-stale-balance.md).
- **How it showed.** On a backup of a running client's folder, it asked about all 6 of that client's notes, just after the account. A validator's disk then showed 3 or 4 of them opening channels, 3 times of 3. That fix had caused it.
- **Cause.** It took for granted that the notes' next user is a start, which exchanges them. A client that is running in another folder goes on spending them.
- **Fix.** `wallet.running` holds its own inode number and time of creation, which a copy does not share. Notes are asked about only in the folder where their wallet ran, and so is known to have stopped.
- **Tests.** `a_command_on_a_copy_of_a_running_wallets_folder_shows_none_of_its_notes` and `a_killed_wallets_own_folder_gives_a_balance_*`. `a_command_counts_what_was_spent_on_an_old_files_channels` expected a balance from such a copy, and now keeps no notes.
- **Cost.** A copy that has notes gives no balance until a client has run in it, or `wallet restore`. A clean stop leaves a client none.
- **Tries at breaking it.** The tester's cases, run again by its fixer. By reading, a block-level image of the disk passes for the original, and so does a used folder into which only the file `wallet` is copied.
