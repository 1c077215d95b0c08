# clients4 lead 4: A site's goodbyes after a clean close count against the exit

- **Found by** an outside reading of the code.
- **How it showed.** A site that sent two pieces after its application's close made the connection count as abandoned.
- **Cause.** Any write that the application refused counted.
- **Fix.** Up to 1 KiB after a clean close does not count. An exit gains nothing by junk so short.
- **Tests.** `a_sites_goodbyes_after_a_clean_close_are_not_held_against_the_exit`.
