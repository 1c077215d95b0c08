# scores4 7: A slow lead with an idle partner reports its own limit as the relay's

**Partly fixed.** The outside script holds. But in 4 simulated runs of 8, a slow lead still reports a pull of 0.4 to 2.7 Mbps for a relay of 16, which the other probers outvote. The cause is not traced, and may be that of [scores4 4](bug-scores4-4-a-slow-upload.md). So its test is expected to fail.

- **Found by** an outside test.
- **How it showed.** Teams of 6 Mbps each, one of whose partners had no route, reported failures and pulls of 11.3 at relays of 40.
- **Cause.** A team counted as full only if it filled all its links, the idle partner's too.
- **Fix.** If the lead's own link was full, and the whole team is slower than the expected rate, the reading is a floor and the pull has no figure. A team that is fast enough reports its pull as before, since a relay can starve a partner. See [the decision](../probers-own-limits.md).
- **Siblings, by reading.** A prober with no IPv6 called an IPv6 relay unreachable, and one with `sources` of both families could dial from the wrong one. It now picks the right family, and with no route reports nothing. Neither has a test.
- **Tests.** `a_lead_that_is_too_slow_even_with_partners_blames_no_relay_when_one_of_them_is_idle`, and those of `limit.rs`.
- **Cost.** To silence a team that is too slow for its score, a relay must fill the lead's link, where it had to fill the team's.
