# W9: Another user of the machine can get the seed phrase

**Fixed.**

- **How it showed.** A tab that stayed open sent the page's key to whoever took the port while the client was off. After the next start that key opened `/backup`.
- **Cause.** The key never changed.
- **Fix.** Each start makes a new key, after it has the port.
- **Tests.** `a_key_that_was_overheard_while_the_client_was_off_is_not_its_next_one`. The outside check `page_key_while_stopped` passes.
- **Cost.** A bookmark or an old tab is read-only after a restart.
- **Tries at breaking it.** None yet. A lead that has not been run: a page that the squatter serves to a bookmark could register a service worker for that address, which would see the next key.
