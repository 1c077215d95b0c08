# core 6: A validator that has lost one folder of a cache exits at every start

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Without `v3-marshal-cache-cache-0-notarizations-key`, the engine panicked at each start, and said that its log read back well.
- **Cause.** A log is set aside only if the scrub finds damage, and the scrub found a cache by that very folder.
- **Fix.** It finds a cache by any of its three folders.
- **Test.** `a_validator_that_has_lost_a_folder_of_a_cache_fetches_the_log_again`.
- **Cost.** None.
