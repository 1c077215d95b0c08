# purses leads: Leads from three tests of the wallet

**Fixed.**

Outside tests (purses, stops and money) read these in the code, and had no time to run them.

- **A closed channel's total stayed in the file `totals`.** After a declared loss a new channel can get the same id, and would have begun at that total. A freed slot is now erased: `a_channel_whose_id_recurs_after_a_declared_loss_does_not_get_the_old_total`.
- **A `pass-on --stop` that was killed between its two saves** left the stop with the last order's time. The relay ignored it, and commands showed it as in force. Both saves now share a lock, and the relay's order wins a tie: `a_stop_that_was_killed_halfway_is_not_shown_as_in_force`. Saving the time first would be worse, since a kill could then revive an order that the page had stopped.
- **A list with a doubtful line advised a plain rerun,** which is refused. It now says `--again`.
- **`collect` ignored `source`** for a replacement lane. See [stops 1](bug-stops-1-collect-locks-a-client-out.md).

These were read, and left as they are:

- An order that a flood has paged out gets the present price if it is posted again. If that no longer covers it, it is refunded, so nothing is lost.
- `assign_to_full_path` takes only open paths, by the same check as `assign`.
- A second two-hop device avoids the first one's exits, since it cannot know whether they have seen an address.
- A first hop of an earlier release carries no complaints, since it lacks the message.
- The names of payments have no limit but their fee, which [known 3](bug-known-3-restored-wallet-pays-twice.md) records as its cost.
- `gather` skips channels that are not open, but those have no proof to show.
- The page's "You can give up to" counts only the account, and so errs low. Purses cannot be given unless they are collected.
