# J104: New limits restart a relay, and cut long streams

**Fixed.**

- **Found by** a reading of [the journal](../campaigns.md). The sibling is an outside test's lead.
- **How it showed.** Saving a speed, a quota or hours on the owner's page cut every stream that outlasted a drain of 10 s.
- **Cause.** Six parts of the relay copied the speed when they were made, and three tasks the quota, so only a restart could change them.
- **Fix.** `Relay::change_limits` passes them on to all of those. The relay restarts only if another setting in the file has changed too. A pause still ends streams, which is what it is for.
- **A sibling.** The page's speed did nothing under `--claim-mbps`, and did not slow a relay with a higher `limit_mbps`. A changed speed now replaces both.
- **Tests.** `a_long_download_outlasts_new_limits_and_keeps_to_each_speed`, `a_pause_and_a_used_quota_take_effect_and_are_lifted_and_a_bad_limit_changes_nothing`, `a_speed_that_is_saved_later_replaces_that_of_the_command_line`, `a_new_speed_holds_the_relay_though_its_file_had_a_higher_limit`.
- **Cost.** A read lock for each quantum, which was not timed. Open sockets keep the send buffers of the old speed.
