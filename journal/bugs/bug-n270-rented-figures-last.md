# N270: A ring that rents links for one census keeps their figures by missing the next

**Open.** A ring that shows over 1/4 of all capacity once can void the following censuses by staying away, and so keep its figures for 48 epochs.

- **Found by.** An attack on the census by someone who did not write it, with the ledger's real rule.
- **How it showed.** A ring with 10 links, beside 90 honest ones, showed 32 links in 9 of 57 censuses and missed the rest. Over 480 epochs it held 29% of the dealt capacity, against 14% with its own links. In 36 of them no census was in force.
- **Cause.** A census is void when over 1/4 of the weight falls short, so that an outage cuts nobody. The ledger cannot tell the ring from a region that is down for each window.
- **Fix.** None was built. Weighing each relay only up to the knee does not help, since the ring splits its links. Letting the third such census count would halve the gain, but
  [a spoilt census then counts](../census.md#wrong-guesses), which has happened live and cut half of the honest relays.
- **Tests.** Expected to fail: `a_ring_that_rents_links_for_one_census_loses_their_figures_in_the_next_two`.
- **Cost.** The same ring could rent for every census. This makes links on call about six times cheaper, for a ring that can rent a third of the honest capacity at once.
