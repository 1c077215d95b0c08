# N290: A two-hop session's bulk stops when its other first hop leaves

**Fixed.** Rarely, when one of a two-hop user's two first hops left, her downloads and uploads stopped though the other worked. It was seen once, for 47 s. Nothing was lost or paid wrongly.

- **How it showed.** In [seed 7401](../promise-check.md#five-seeds-at-a16d66dd), at a16d66dd, no relay, validator or link was hurt. She had first hops A and B, and 61 MB prepaid at A and at her exit. At 111 s her channel at B expired, and B left her paths.
  From 114 s an upload of 7 kB and every longer download stood still, while new streams' first bytes and some receipts passed through A. Her log said nothing. At 159 s she opened a new channel at B, which at once carried 1.5 MB, and everything finished.
- **Cause.** When a session's first lane closes, its oldest main lane takes over, and may run through B. That lane was then exempt from the plan of lanes. So when the pool dropped B, the lane stayed open and passed nothing.
  A spare lane takes no bulk while there is a main one, and since the spare lanes through A answered, nothing looked silent. The rule for a stranded lane asked only about hops that were still listed.
  This fits the record, but the record does not show lanes, so we cannot be sure that it is what happened there.
- **Fix.** Such a lane is closed once its hop is dropped, if a listed hop has a lane.
- **Tests.** `a_download_outlives_a_first_hop_that_took_over_and_was_then_dropped`, which fails without the fix. Chance had not shown it again: with her habits, 48 two-hop users made 8,384 transfers in 4 minutes, and none failed.

## J65

`a_session_keeps_a_lane_when_the_hop_that_took_over_is_dropped_and_no_spare_is_left` is the test that 6ee5038f lacked, and fails without it. A first try that left the spare lanes open passed either way.
5,000 fresh seeds had no stall. [Draws 4](bug-draws-4-lagging-stripe.md) is another way in which one first hop held up all downloads. The first run cannot be replayed, so its cause stays inferred.
