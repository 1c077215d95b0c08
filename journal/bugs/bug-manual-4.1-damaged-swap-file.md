# manual 4.1: a swap whose file is damaged is skipped

**Fixed.**

- **Found by.** An outside reading of the manual against the code.
- **How it showed.** Its side did not claim, unlock or refund it, and only the log said so.
- **Cause.** There was one file, and a failure to read it was passed over.
- **Fix.** Each file has a copy. If neither can be read, every round reports that, and no new sale begins. `--rpc` replaces damaged settings.
- **Tests.** `on_anvil_a_sale_goes_on_with_damaged_files_and_beside_a_suspended_command`, `on_anvil_a_swap_of_which_no_copy_can_be_read_is_reported_and_the_node_can_be_given_again`, `the_swap_files_of_format_1_open_whole_and_can_be_changed`.
- **Cost.** Two writes for each change. Swap files are in format 2, which c20f3a7e cannot read. Those of format 1 still open, and have no copy until they change.
