# trails 1: witnesses that no list names cannot give back the log before a restart

**Fixed.** The limits for [guests](bug-runbook-5-deleted-witness-keys.md) hold here too.

- **Found by** an outside test of the fix for deleted witness keys.
- **How it showed.** Validators were restored from before a restart, and stayed `fetching_epochs`. The ended log's copies were with witnesses that had new keys, or that had been appointed and dismissed in between.
- **Cause.** `EndedLog::take` refused every caller that was on none of three lists. Only the running log had guests.
- **Fix.** It takes up to 16 guests, whose copies go through the same `Returns::choose`. They count towards no agreement, and are believed only once named witnesses have had 5 s to offer the block. Unlike the running log, the replay has no timer before it admits them: it keeps only what matches the handover, and begins again if it was misled.
- **Cost.** During such a replay, strangers can have 8 MiB each held in memory and tried against the key. Guests give about 16 blocks a second.
- **Test.** `witnesses_that_no_list_names_give_back_the_log_before_a_restart` was the expected failure. The outside test's script now passes, with new keys and with a list in between.
