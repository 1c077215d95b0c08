# L7: A neighbour cuts an honest score to a third, for as long as it likes

**Partly fixed.** While a prober's false low pull is among a relay's last five, neighbours in its IP prefix that take turns to stall can cut its score by a third or more; no rule on those pulls can prevent that without rewarding identities on one link.

- **How it showed.** Three identities in its prefix, each fast in 3 pulls of 5, held a steady link of 20 Mbps at a score of 7. After the first fix they did the same by taking turns to be barred, so that each was pulled alone.
- **Cause.** Their medians added up to three times what the prefix ever gave at once, and the excess was taken from all its relays alike. The first fix took it from the unsteady, but judged each relay only by the pulls that it had been in.
- **Fix.** A relay's history has what it gave in each of its prefix's last five pulls. One that it missed counts as 0, whether it was barred, silent or in another prefix. The prefix's total goes first to each relay's worst figure, then to its second worst, and so on.
  The worst figures of the same pulls always fit, so a steady relay keeps its rate. The total is the same as before, so no cheat gains. A relay that has missed a pull has more ordered when it is back.
  Forgetting a barred relay's pulls would have left the other ways of being absent.
- **What cannot be fixed.** Take three relays and three pulls, in which each relay reads 100 twice and 0 once, and every total is 200. They may be three identities on one link of 200, which must score 200 in all.
  Or any one of them may be an honest relay of 100 that one prober lied about, beside two that stalled on purpose. The reports are the same, so sparing the honest one means giving all three 100. Five more pulls would push the lie out, but the neighbours can use up the prefix's budget of them.
- **A floor, built and removed** (02618b45). A relay with five pulls kept at least 4/5 of its second worst, which took a steady 20 Mbps from 13 to 16. We argued that this is at most its mean, and that
  means on one link add up to the link. But identities that are barred in turns are judged by different pulls. `however_neighbours_come_and_go…` passed in its first runs, and then drew 14 epochs
  in which they scored more than their link. A score that can be inflated is worse than one that can be cut.
- **Considered, and not built.** Sharing the excess max-min fairly spares a small victim, but neighbours can split into smaller ones. The census cannot tell the two cases apart, since it lets one link show 1.4 times itself.
  Letting the older relay go first would stop a targeted attack, and let older neighbours take everything.
- **Tests.** `neighbours_that_take_turns_in_pulls_take_nothing_from_a_relay_on_its_own_link`, `neighbours_that_take_turns_to_be_barred_take_nothing_from_a_relay_on_its_own_link`, `a_relay_that_missed_its_prefixs_pulls_is_pulled_when_it_is_back_and_loses_nothing`,
  and the randomised `however_neighbours_come_and_go_a_steady_relay_keeps_its_score_and_they_get_only_their_link`. Expected to fail: `one_false_pull_lets_neighbours_that_take_turns_take_nothing_from_a_steady_relay`, in which 20 Mbps scores 13.
- **Cost.** Up to 44 more bytes in each row. A relay that missed its prefix's pulls comes after its neighbours until it has been pulled with them.
- **Tries at breaking it.** A reviewer broke the first fix, as above. A second fixer read this one, and checked the argument. On shaped links, from outside, four neighbours with links of their own scored 1.01 of them, and four identities on one link 0.98 to 0.99.
  By reading, a prober whose own link is full gives no figure for a slow relay, which does not count as a miss. So neighbours as fast as the probers can still crowd a relay, as [the limits](../../docs/spec/scores.md#limits) say.
  A tester read the change, and saw no flaw. Two runs with neighbours taking turns were inconclusive, on starved cores.
