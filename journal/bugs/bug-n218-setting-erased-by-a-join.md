# N218: A join erased settings that were made while it waited

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** `hops = "two"` was put in `client.toml` while the page waited for an invitation. The join erased it, so later starts used one hop.
- **Cause.** The client saved the invitation among the settings that it had read at its start.
- **Fix.** It reads the file again first.
- **Tests.** `a_setting_that_is_made_during_a_join_is_kept`.
- **Cost.** If the file has become unreadable meanwhile, the client stops with that error.
- **Tries at breaking it.** A tester ran the first case again, and it passed.
