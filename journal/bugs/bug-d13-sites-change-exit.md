# D13: A site changes its exit though that path still works

**Open.**

- **Found by** an outside test's record.
- **How it showed.** In 8,859 connections, a site moved to another exit 7 times, with no fault of the old one, which stayed funded. The user guide says that a site keeps its exit.
- **Cause.** `Pool::assign` moves a site on purpose in three cases besides failure, which the guide does not name. The record does not hold the pool's reasons, so we matched them by circumstance. The code is the same at ca70878e.

| Rule | Moves | In the record |
| --- | ---: | --- |
| A site that downloads in bulk leaves a shared path when one is added | 2 | A third path was funded 2 s before the first |
| A path with under 8 MiB left, whose next channel is on its way, takes no connections | 1 | It had 5 MB left |
| A site whose download has lasted 2 s leaves a path of under half the speed | 4, by elimination | One was a heavy user's, and one came while UDP lanes were being killed |

- **Why it is not fixed.** Each rule keeps another promise. Without the first, parallel downloads do not add up a third relay (`sites_that_began_on_two_paths_spread_to_the_third`). Without the second, a connection is cut when its path runs dry in a halt. Without the third, a relay that throttles keeps its users' sites. The client sees only ciphertext, so it cannot tell a login from a download. We tried no change.
- **Expected to fail.** `a_site_that_downloads_keeps_its_good_exit_when_a_path_is_added`, for the first rule.
