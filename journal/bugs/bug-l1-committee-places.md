# L1: A tenth of the stake can hold every committee, and have honest pay burned

**Fixed.**

- **How it showed.** Beside 5 honest probers of 10 bonds each, a ring of 5 least bonds held a majority of every committee. It scored a relay of 8 Mbps at 8 bps, and 47.9 MB of its pay burned.
  After the first fix, beside honest bonds of 41, 1, 1, 1 and 1, the ring still held the mean score to 54% of the truth, and pay burned.
- **Cause.** A prober got one place however large its stake, so splitting stake won places. And promise 4 needs a majority of the different probers too. Beside one that holds most places, one or two least bonds are half of them.
- **Fix.** Places are drawn by pivotal sampling: a share `s` of the stake gets `9s` places, rounded up or down. A prober makes one probe, which counts for each place that it holds. A score needs a majority of the places and one of the probers.
  When the second has cost a score over 1/20, the relay is *contested* for 144 epochs, and its prefix's committees are narrowed. The probers with the fewest places are left out, as far as that makes it harder to be half of the rest, and no easier for a tenth of the stake to be a majority.
  One that holds most places then sits alone, which it could always have had by splitting its bond. So promise 4 holds as it is written, for the committee that was drawn.
- **What lost.** Systematic sampling: some sizes of bond fell in step with its spacing, and held 1.6% of committees. Narrowing every committee: small honest probers would never be drawn or paid beside a large one.
  Not ageing held pay in a halved epoch: caps must follow published scores, so the pay would only have waited for ever.
- **Tests.** `a_tenth_of_the_stake_gets_few_places_and_no_majorities_when_honest_stakes_are_large`, `a_tenth_of_the_stake_in_least_bonds_cannot_have_an_honest_relays_pay_burned`, `a_tenth_of_the_stake_cannot_have_pay_burned_where_one_prober_holds_most_of_the_rest`.
  `a_ring_of_least_bonds_takes_little_off_a_score_however_the_honest_stake_is_spread` runs 10 spreads against 3 lies for 300 epochs. `narrowing_gives_no_majority_to_a_ring_that_lacked_one` tries every ring in every committee of 5 to 9 places.
  `a_committee_is_nine_distinct_probers_even_when_one_holds_nearly_all_the_stake` asserted the bug. `a_prober_holds_its_share_of_the_nine_places_rounded_up_or_down` replaces it, and a second reviewer found it as strict.
  The checker works out for itself the most places that a stake can hold (`only_stake_lets_a_prober_hold_several_places`). For a contested prefix it takes that share of a whole committee.
  `a_relay_that_can_repay_only_part_of_two_debts_repays_the_rest_later` needed the draw to give its two late probers at most one pull, and the new field changed that draw. It now picks the two by their places.
- **Cost.** The draw is another function, and takes time in proportion to prefixes times probers. A roster has one more field, and a row's `committee` may name a prober more than once.
  Where one or two probers hold most of the stake, committees have few members, and a first score may take a second epoch. In a contested prefix small honest probers lose their places, and the pay for them, and a ring can bring that about.
  So there places follow stake only among those who stay. No draw can avoid that: beside a prober with 8 places, a ninth that follows stake often goes to the ring, and is half of the committee by number.
  A prober with over 4/9 of the eligible stake may then set the score alone, and routine pulls are up to 4/9 rarer.
- **Tries at breaking it.** The ring that broke the first fix is a test, and now burns nothing. A second fixer read the change and ran the 30 cases. The mean score was 95 to 99% of the truth, and under 99% only where the ring reports zero.
  By reading, a ring still gets one epoch in 145, and now and then three of the four small places beside a prober that holds four. With under five honest probers it can withhold scores, as it could by leaving.
  A tester found a further cost. A short outage of small honest probers also makes a prefix contested. If 9 places are then narrowed to 8, a prober with 4 of them stops its scores by being down, and its pay is held meanwhile ([N138](bug-n138-narrowed-committee-needs-one-prober.md)). By reading, those 4 can also lower a score, and a tenth of the stake gains no power to raise one. That tester found the changed tests as strict.
