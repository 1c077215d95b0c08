# W9: Another user of the machine can get the seed phrase

**Partly fixed.** Another user of the machine who takes the page's port while the client is off can still get the seed phrase, if the owner opens the page in her browser meanwhile.

- **How it showed.** A tab that stayed open sent the page's key to whoever took the port while the client was off. After the next start that key opened `/backup`.
- **Cause.** The key never changed.
- **Fix.** Each start makes a new key, after it has the port.
- **Tests.** `a_key_that_was_overheard_while_the_client_was_off_is_not_its_next_one`. The outside check `page_key_while_stopped` passes. Expected to fail: `a_key_is_not_sent_to_an_origin_that_another_user_could_have_served`, which checks only the link's origin, and runs no browser.
- **Cost.** A bookmark or an old tab is read-only after a restart.
- **Tries at breaking it.** A reviewer ran Chromium against the real program. A squatter's page registered a service worker, and after the next start that worker sent the squatter the new key.
  A link under a random name in `.localhost` escaped the worker. It was not adopted: not every browser resolves such names, and those that do may try `::1`, where a squatter could listen even while the client runs. The best lead is that name with both addresses held.
