# record 5: A site changes its exit because others download

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** A bank that was asked for 20 bytes left its exit of 5 Mbps once the user had downloaded elsewhere at 50.
- **Cause.** Every site left a path that was slow, and the path was then closed.
- **Fix.** A site that has had no download long enough to time stays on a path that is only slow. That path stays open while such a site has been used within an epoch.
- **Tests.** `a_site_that_needs_no_speed_keeps_a_slow_exit_while_others_download`.
- **Cost.** A client may keep more sessions and channels.
- **What is left.** A site still moves when its own downloads are slow, when its exit is no longer dealt to the user, or to a path of a better length.
