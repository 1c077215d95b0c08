# V5: A log file that is cut short stops the validator at every start

**Fixed.**

- **How it showed.** With an archive's key file truncated, the validator stopped at each start, and blamed a full disk.
- **Cause.** A short read is an I/O error, and every I/O error was taken for a failing disk, so the log was never set aside.
- **Fix.** `UnexpectedEof` is damage. The log is moved to `engine/damaged` and fetched again, if the disk can be written to.
- **Tests.** `a_validator_whose_files_are_cut_short_fetches_the_log_again` now passes.
- **Cost.** None.
- **Tries at breaking it.** Read only: the log is set aside only if the disk can be written to, and not twice in a row.
