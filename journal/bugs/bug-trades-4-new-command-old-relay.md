# trades 4: The new `wallet swaps` stops the swaps of a running c20f3a7e relay

**Gone with version 2.** A relay of c20f3a7e need no longer run beside this release, so swaps are written in format 2 again, which a99c1319 reads. The fix and the two tests below were removed. `a_file_of_format_1_takes_its_notes_from_its_copy_and_keeps_them_once_it_is_saved` covers what that fix left on disks.

- **Found by.** An outside test.
- **How it showed.** One look rewrote a sale in format 2. The relay then read nothing in the folder, and 5 GB were locked and not sold.
- **Cause.** Every save used format 2, which adds notes to a swap.
- **Fix.** A swap's file stays in format 1, and only its copy has the notes. **Left:** a sale that is called off is in format 2, since the old relay would finish it. That relay's other swaps then wait for its restart, or for a command. It can also overwrite a call-off that is made during one of its rounds.
- **Cost.** A damaged copy loses the notes, so that sale can no longer be corrected.
- **Options that were rejected.** Refusing the command needs to know the relay's release. A relay does not own its key, so it cannot be asked as a client can, and trying its folder's lock could keep one from starting. The old relay skips a file that looks damaged, but its warning would invite the owner to delete a swap that holds credit.
- **Tests.** `a_relay_that_was_started_before_an_upgrade_reads_what_a_command_saves`. Expected to fail: `a_relay_that_was_started_before_an_upgrade_reads_its_folder_after_a_correction`.
