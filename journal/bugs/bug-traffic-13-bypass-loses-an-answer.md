# traffic 13: A bypassed site's early answer is lost

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 17 of 20 refusals of an upload never reached the application.
- **Cause.** The copy gave up at the upload's error.
- **Fix.** The download goes on after a refused upload, and ends cleanly only if the site's did. Any failed connection of the TUN first delivers what it has been given.
- **Tests.** `a_bypassed_sites_early_answer_arrives`.
- **Cost.** An application that does not read hears of a failure 10 s later.
