# record2 3: After a restart of the network, one call keeps a client's proxies closed

- **Found by** an outside test, and a review of the code.
- **How it showed.** A user who was in a call had no page for 90 s, while two exits served on the new log. A paused upload could have kept it so for an hour.
- **Cause.** The client followed a restart by a full stop, which closed its listeners and waited for uploads with no deadline, and reported none that it cut.
- **Fix.** A stop has a reason and a deadline. For a restart the listeners are parked and given to the next run, the TUN leaves SYNs unanswered, and uploads get 10 s. Those that are cut are reported by the next run. A signal during the wait makes it an ordinary stop.
- **Tests.** `a_restart_closes_no_proxy_and_reports_the_upload_that_it_cuts`.
- **Cost.** An upload that needs over 10 s more is cut by a restart of the network, and reported. Serving on from the old log meanwhile was rejected: exits that have followed refuse it, and two clients cannot share a wallet.
