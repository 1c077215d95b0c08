# mends 3: with late witnesses, a healed epoch gets another certificate

**Fixed**, for witnesses that come within 10 minutes, as with whole backups.

- **Found by** an outside test of the fix for [trails 3](bug-trails-3-torn-backups-before-a-restart.md).
- **How it showed.** All validators were restored from torn backups that predate a restart, and the old log's witnesses started 35 s later. The missing epoch came back with its root and rows, but with another certificate and era.
- **Cause.** The replay asked for the first certificate for 10 s, whether or not any witness was there, and then had the new committee sign.
- **Fix.** Those 10 s begin when a witness gives copies that open. Until then the wait is 10 minutes, counted only while the new log runs.
- **Cost.** If no witness has those blocks any more, the epoch comes back after 10 minutes instead of 20 s. Validators vote meanwhile, but may be `fetching_epochs`.
- **Left.** If the first witness to answer has the blocks but not the certificate, the others get only 10 s.
- **Tests.** `a_late_witness_is_awaited_before_an_epoch_gets_another_certificate` and `silent_witnesses_are_given_up_only_once_the_new_log_has_run_for_a_while` check the deadline. Only the outside test's script runs it with late witnesses, and both of its cases pass.
