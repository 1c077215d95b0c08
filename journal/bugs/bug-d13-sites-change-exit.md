# D13: A site changes its exit though that path still works

**Partly fixed.**

- **Found by** outside tests' records. Their judge objected 45 times in eight runs.
- **How we traced it.** A record does not hold the pool's reasons, and our first attempt guessed them from circumstance. So we ran the same storm for 5 minutes, once, with a build that logged the state behind each move, and matched each alarm to its line.

| Cause | Alarms | Moves off an open path | Now |
| --- | ---: | ---: | --- |
| A site that had ever downloaded for 2 s left for a newer path, if any other site was active on its own | 6 | 19 | Deleted |
| The client's passes no longer showed the exit, so even light sites left | 3 | 4 | A site stays until it has downloaded 8 fees' worth, or has been unused for an epoch |
| The path was timed as slow | 1 | 4 | Only a site whose own last long download there was slow leaves |
| The next channel there would link two purses | 0 | 2 | Kept, for privacy |

Eight more moves followed a failure at the old exit. The first row was meant to fire once, as a third path opened. But paths are replaced all the time, and one small request counted as a crowd.

The same storm then ran once with the changes. The judge objected once in 2,209 cases, against 10 times in 1,829, and that move was to spare a purse. Two sites left an open path with no failure, against 29. The changes were not run apart.

- **Wrong guess.** We had blamed slowness for most, by elimination, and had not thought of the second row.
- **Cost.** Sites that began on two paths stay there, and only new ones fill the third. Six such downloads get 40 Mbps from three relays of 20, where they got over 50. A new client's first batch still waits for the third path. `new_sites_fill_a_third_path_beside_those_that_began_on_two` has the old test's bounds and an easier load, so the old one is kept as an expected failure.
- **Left.** The client cannot tell a slow site from an exit that throttles it, and must leave the latter. So a stream at 20 kB/s can change its exit once an epoch. That was the third row's alarm. A site also leaves an exit that is nearly out of money, and a path of two hops for one of one, between its connections.
- **The judge** sees only that the old path stayed funded. It would also object to a move off a throttling exit, or one that spares a purse, which other promises require. None of these 10 alarms was a mistake of its own.
- **Tests.** `a_site_that_downloads_keeps_its_good_exit_when_a_path_is_added`, `a_site_keeps_an_exit_that_is_no_longer_dealt_until_it_has_downloaded_much`, and `a_site_whose_own_download_was_fast_keeps_…`. Expected to fail: `a_site_that_is_slow_itself_keeps_its_exit`.
