# L1: A tenth of the stake can hold every committee, and have honest pay burned

**Partly fixed.** Where a few probers hold nearly all the honest stake, a tenth of the stake can still halve or withhold many of an honest relay's scores, and have some of a busy one's pay burned.

- **How it showed.** Beside 5 honest probers of 10 bonds each, a ring of 5 least bonds held a majority of every committee. It scored a relay of 8 Mbps at 8 bps, and 47.9 MB of its pay burned.
- **Cause.** A prober got one place however large its stake, so splitting stake won places.
- **Fix.** Places are drawn by pivotal sampling: a share `s` of the stake gets `9s` places, rounded up or down. A prober makes one probe, which counts for each place that it holds. Probers of equal stake still get one place each. Systematic sampling was tried first, and lost: some sizes of bond fell in step with its spacing, and held 1.6% of committees.
  For promise 4, a score also needs a majority of the different probers. A ring can be half of them by number, so that figure may halve a score, and beyond that withholds it. Withheld pay does not age.
- **Tests.** `a_tenth_of_the_stake_gets_few_places_and_no_majorities_when_honest_stakes_are_large` (at most 15.0% of places, and under 1 majority in 1,000, in all 12 cases), `a_tenth_of_the_stake_in_least_bonds_cannot_have_an_honest_relays_pay_burned`, `small_probers_that_are_half_of_a_committee_by_number_can_withhold_a_score_but_not_ruin_it`. Expected to fail: `a_tenth_of_the_stake_cannot_have_pay_burned_where_one_prober_holds_most_of_the_rest`.
  `a_committee_is_nine_distinct_probers_even_when_one_holds_nearly_all_the_stake` asserted the bug. `a_prober_holds_its_share_of_the_nine_places_rounded_up_or_down` replaces it, and still requires nine different probers where stakes are equal. The checker and `tollgate verify` now require both majorities, and the checker counts a whole committee in places.
- **The changed tests, as a second reviewer judged them.** The draw's new test is as strict: it bounds every prober's places exactly, which for equal stakes means nine different probers. It gives up only what was the bug.
  The checker had become looser. It replays a draw with the code under test, so a draw that gave one small prober all nine places would have passed, where five different probers were once needed. It now works out for itself the most places that a stake can hold (`only_stake_lets_a_prober_hold_several_places`).
- **Cost.** The draw is another function, and takes time in proportion to prefixes times probers. A row's `committee` may name a prober more than once. Where one or two probers hold most of the stake, committees have few members, a first score may take a second epoch, and a ring can have some epochs' scores halved or withheld.
- **Tries at breaking it.** A reviewer read the draw and the score. The draw depends only on the roster and the beacon, and a score is at most both majorities, so promise 4 holds. The test that replaced the old one is as strict where stakes are equal, and the checker and `verify` ask more than before.
  A ring of 5 least bonds was then run for 200 epochs against five honest probers, with the worse of two lies. The mean score was 96% of the truth with honest bonds of 10 each, 97% with 21, 21, 1, 1, 1, 84% with 15, 15, 13, 1, 1, and 54% with 41, 1, 1, 1, 1, where pay burned.
  There the ring is half of most committees by number. Withholding in place of halving gives no more cap. The only lead is to count a majority by places alone, which changes what promise 4 means.
  The ring's test, whose body is now shared with the expected failure, was read again: it has the same bonds, lie, traffic, 12 epochs and assertions.
