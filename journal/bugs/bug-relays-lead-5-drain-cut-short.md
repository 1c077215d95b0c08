# relays lead 5: A pause cuts a download before `drain_seconds` are over

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A download was reset 5 s after a pause, with `drain_seconds` at 10.
- **Cause.** A draining relay took no channel, even from a session that it was serving. The reset came at 66.06 MB in both of our runs, which is one channel's deposit.
- **Fix.** Such a session may attach another, unless the quota is used up. Newcomers and new streams are refused as before.
- **Tests.** `a_download_that_outlasts_its_channel_can_finish_while_a_paused_relay_drains`.
- **Cost.** None.
- **Rejected, and wrong guesses.** We first thought that the client closed the session when a new stream was refused. A run with no new streams was cut at the same byte.
