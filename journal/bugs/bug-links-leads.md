# links leads: Detours during a join, paths and sizes in settings, and passes after a restart

**Partly fixed.** Left: [turns 2](bug-turns-2-restart-without-a-detour.md).

An outside test saw the first three once each, and read the rest.

| Lead | Cause | What was done | Test |
| --- | --- | --- | --- |
| A detour that is saved during a join waits for the next join | The page writes a file, which a join read only as it began | A greeting that fails reads it again, and starts over if it has changed. A join that fails later, while it takes the gift, must still be repeated. | `a_detour_that_is_saved_during_a_blocked_join_is_taken_by_that_join` |
| `key = "~/w.key"` makes a folder named `~` | Only shells expand that | Every role refuses it, unless that folder exists. Expanding it would give a new, empty key to whoever already has one there. | `a_path_from_the_home_folder_is_refused_unless_a_folder_has_that_name` |
| `first_channel_bytes = "64 MiB"` is refused | The reference gave the default with a unit | It gives the number | |
| A failed check for blocking is not repeated for an hour | | See [links 3](bug-links-3-outage-called-blocking.md) | |
| The library keeps an old `local_resolver` after `stop` | | See [links 5](bug-links-5-stopped-library-keeps-folder.md) | |
| Each restart resets a fully blocked user's backoff on passes | `PassPolicy` is in memory, and starts over when a client becomes blocked | `data/relays` counts the passes bought in this block, and a path clears the count | `a_restart_does_not_make_a_blocked_user_buy_passes_faster`, `a_list_of_format_8_opens` |

The reset is what brings a newly blocked user back within a minute. The ages of the saved passes do not say whether they were bought in this block, so starting from their count would slow a
newcomer who has just bought a few. So the count is saved. That file is now format 9, which c20f3a7e cannot read. A start may still buy one pass before it finds itself blocked.
