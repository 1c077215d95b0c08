# J92: The TUN switch is forgotten at a restart

**Fixed,** but `"auto"` dials its own exits, by design.

- **Found by** reading.
- **How it showed.** After a restart, traffic went directly.
- **Cause.** The switch was only in memory.
- **Fix.** `data/tun` is there while it is on, with the bypass list. A client that cannot honour it does not start, and says why. The other half, that `hops = "auto"` may dial an exit that it has used behind a first hop, is unchanged: that is the documented default, under which an exit sees both ends.
- **Tests.** `the_tun_switch_lasts_through_a_restart`.
- **Cost.** A folder whose switch was left on needs root to start.
- **A second fix.** A start with `--tun` left the switch's old bypass list on disk, and the next plain start used it. The list is now replaced: `a_bypass_list_that_a_start_has_replaced_does_not_come_back`.
- **Why `auto` stays.** A blocked user's client dials exits directly before it tries a first hop. Never dialling them again would charge her twice for good, against `a_user_pays_first_hops_while_exits_are_blocked_and_soon_after_no_more`. `hops = "two"` hides her address.
- **A third fix: fewer hops after two.** `--hops two` is not remembered, so the next plain start dialled the exit and showed it the same channel. That tied her address to every site that she had visited with two hops. The guard compared two lanes, which are the same under `auto` and `one`. A session now shows its relay either the address or such a channel, never both, also when it is resumed or left: `an_exit_is_not_shown_its_two_hop_channel_by_a_start_with_fewer_hops`. A direct session pays for a new channel, so it needs the ledger, and the old one's change waits for its expiry.
- **What failed.** Keeping those channels from every client with fewer hops. That cut off a blocked user in a halt: `dialling_a_blocked_exit_does_not_keep_it_from_being_a_second_hop_without_the_ledger`.
- **Rejected for `auto`.** Never dialling an exit that has served behind a first hop. It hides nothing that `auto` hides otherwise: without the block, the same sites would have gone to that exit directly. It would also end a download that can now move to one hop.
- **What is left.** [lanes 4](bug-lanes-2-fewer-hops-after-two.md).
- **A fourth fix: two hops are remembered.** The log of dials now says that the client last ran with two hops, and what `hops` in the settings then was. A start with no flag keeps two until that setting changes, and says so. An old log's `spares_exits` counts as such a record. Test: `two_hops_last_until_the_user_chooses_or_sets_otherwise`. It costs a user who meant the flag for one run a second flag. Writing it to `client.toml` was rejected, since a file that `--config` names is never written, and so was a file in `data`, which can be lost. A program that embeds the client still says so at each start.
