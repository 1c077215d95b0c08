# clients 3: Under `--json`, a client that cannot connect prints no `page` line

**Open.**

- **Found by** an outside test.
- **How it showed.** A joined client whose relays were blocked never gave an app the key that it needs to post a detour. It showed in 2 runs of 2, and the control held.
- **Fix.** None has been tried, and it has no test yet.
