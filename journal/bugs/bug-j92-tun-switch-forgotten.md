# J92: The TUN switch is forgotten at a restart

**Partly fixed.**

- **Found by** reading.
- **How it showed.** After a restart, traffic went directly.
- **Cause.** The switch was only in memory.
- **Fix.** `data/tun` is there while it is on, with the bypass list. A client that cannot honour it does not start, and says why. The other half, that `hops = "auto"` may dial an exit that it has used behind a first hop, is unchanged: that is the documented default, under which an exit sees both ends.
- **Tests.** `the_tun_switch_lasts_through_a_restart`.
- **Cost.** A folder whose switch was left on needs root to start.
- **A second fix.** A start with `--tun` left the switch's old bypass list on disk, and the next plain start used it. The list is now replaced: `a_bypass_list_that_a_start_has_replaced_does_not_come_back`.
- **Why `auto` stays.** A blocked user's client dials exits directly before it tries a first hop. Never dialling them again would charge her twice for good, against `a_user_pays_first_hops_while_exits_are_blocked_and_soon_after_no_more`. `hops = "two"` hides her address.
