# W9: Another user of the machine can get the seed phrase

**Fixed.**

- **How it showed.** A tab that stayed open sent the page's key to whoever took the port while the client was off, and after the next start that key opened `/backup`. Once keys changed, a squatter's service worker sent him the next one.
- **Cause.** The key and the page's origin were the same at each start. Whoever has once served an origin can leave a worker or a cached script there, which sees all that the page does. No header helps, since the worker answers before the server is asked.
- **Fix.** Each start makes a new key, and its link leads to a second listener, at a random address in 127.0.0.0/8 and a random port. That is one of about 2^38 origins, and it is held from before anyone knows it.
  A random name in `.localhost` was rejected: a browser that does not know such names would ask the censor's resolver.
- **Tests.** `what_a_squatter_left_in_the_browser_gets_nothing_through_the_page` has Chromium take a worker and a cached script at the usual address and at the last start's. Also `a_key_is_not_sent_to_an_origin_*` and `a_key_that_was_overheard_*`.
- **Cost.** One more socket. After a restart an old tab says that the program is not running. The usual address is read-only unless the key is put there by hand, which gives up this defence. A system with only 127.0.0.1 would get only a new port; there is no build for one.
- **Tries at breaking it.** A reviewer broke the first fix, a new key alone, with the service worker. A squatter can still put up a false page where the client is not listening, and ask for the phrase.
  A tester ran three starts. The origins differed, and old keys, no key and a foreign `Host` were refused. That run had no browser.
