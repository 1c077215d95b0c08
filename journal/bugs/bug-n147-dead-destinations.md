# N147: One application's dead destinations made the user's other connections fail or wait

**Partly fixed.** While an application asks one exit for over 10 dead destinations a second, or for over 4 that drop packets, and hardly ever for the same one, that exit may turn away the user's first connection to a live site of the same class (ports 80 and 443, or the rest).

- **Found by** a tester of the clients.
- **How it showed.** Beside 30 connections a second to ports that refuse, 23 of 45 fetches from a live site were reset. Beside 10 or 20 a second to addresses that drop SYNs, they took up to 34 s.
- **Cause.** A connection had one limit on failed dials, and one queue for its 64 open dials. Every stream was turned away at the limit, and that counted as another failure. The queue had no timeout.
- **Fix.** Each of four classes has its own limit and queue: destinations that were reached, those that are failing, new ones on the web's ports, and other new ones. Being turned away is not charged, and a dial waits 3 s at most. What is left: a relay cannot tell a new live site from a scanner's next target without dialling it. Only a fee for failed dials could replace that limit.
- **Tests.** `a_scan_is_limited_and_shuts_out_neither_the_web_nor_a_site_that_was_reached_before`, `retries_of_a_dead_web_site_shut_out_no_new_one`, `dials_that_hang_hold_up_no_live_site_and_leave_no_queue`. Expected to fail: `a_scan_of_the_web_shuts_out_no_new_web_site`.
- **Cost.** A connection may fail 10 dials a second in each class, so 40 in all, of which 20 are to new destinations. It may have 256 dials open, within the relay's unchanged total. It takes up to 8 kB more memory. Over 64 dials of one class that are slow get `Busy` after 3 s, where they used to wait.
- **Tries at breaking it.** The tester's runs with refusals at 30 a second, and drops at 10 and 20: all 45 fetches worked, the slowest in 0.1 s.
  Found by a tester: beside 30 retries a second of one dead site, the next 3 to 8 fetches from a site that had restarted failed (5 restarts of 5, in 2 runs), and none of 24 without the retries. One refusal moves a site to the failing class, whose one limit the retries have used up. A limit for each failing destination might mend that, and has not been tried.

## J74: a site that has restarted

A destination that has failed 32 times in a row now has a fifth class, so its retries leave the failing class's limit alone. `retries_of_a_dead_site_shut_out_no_site_that_has_restarted` shows it. A connection may now fail 50 dials a second in all, and no more of them to new destinations.
A limit for each destination was not built, since 256 of them would allow 256 times the failures.

The scan was looked at again, on paper. Of `r` new destinations a second the relay may dial 10, and cannot tell which is live, so any order serves that one with probability `10 / r`. A queue that takes the newest first would pass the test, whose live site asks last, and help nobody.
