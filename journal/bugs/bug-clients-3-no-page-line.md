# clients 3: Under `--json`, a client that cannot connect prints no `page` line

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A joined client whose relays were blocked never gave an app the key that it needs to post a detour.
- **Cause.** The line for a client that is not connected yet was printed only as text.
- **Fix.** It is printed as JSON too, with `"waiting_for": "connection"`.
- **Tests.** `a_client_that_cannot_connect_gives_an_app_its_page`, which without the fix would wait for ever, and so was not run that way.
- **Cost.** A program that took the first line for the proxies' must skip this one.
