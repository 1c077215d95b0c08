# relays lead 1: A score stops rising before it reaches the link

**Fixed.** From version 4, [retries back off](../scores-in-a-crowd.md#a-score-that-stays-low), so a bad spell no longer spends the budget. The rest of this entry is from before that.

- **Found by** an outside test.
- **How it showed.** An owner raised her relay from 0.5 to 10 Mbps. Eight epochs later an idle relay scored 8.0, and a busy one 3.7.
- **Cause.** Two. No figure is over 4 times the expected rate, and a further rise of under 1/4 ordered no pulls: so a newcomer of 240 Mbps also stayed at 200. And an epoch under 16 s has no room for the pause that earns a probe priority. A user's share confirmed the expected rate, so the pull never claimed priority, and measured that share.
- **Fix.** From version 3, pulls that were cut to the ceiling are repeated once short probes read 1/20 more. In an epoch with no pause, an ordered pull that may find a rise claims priority at once. Such pulls are public anyway.
- **Tests.** `a_link_that_is_a_little_faster_than_its_first_pulls_could_show_is_pulled_once_more`, `a_burst_above_a_rate_that_just_fills_the_first_pulls…`, `in_short_epochs_a_busy_relay_that_raises_its_claim_scores_more_than_a_users_share`.
- **Cost.** Three more pulls, once, for such a relay.
- **Rejected, and wrong guesses.** We dismissed the finder's guess that empty pulls had spent the budget, since its runs showed none wanted. Our two reruns, on busy cores, showed just that. We also blamed the scheduler's brake on a relay that is over its cap, but 3.3 Mbps was simply a third of the link.
- **What is left.** With epochs of 12 s, a pull of 0.5 Mbps is four TLS records, and many read 0. In both reruns those spent the budget, and the score stayed at 0.25 Mbps, so neither run reached the two fixes. A budget that a raised claim refills would let a neighbour have the prefix pulled for ever, as in [J39](bug-j39-neighbours-delay-a-newcomer.md). The test is `a_relay_whose_erratic_spell_has_spent_the_budget_has_its_score_back_within_three_epochs`.
- **A later try, not kept: after an empty pull, order one and not three.** A bad spell then spends the budget a third as fast. The table has the epochs until the score is back, by the length of the spell's last part; the expected failure's is 3.
  It only moves the limit. It also failed 3 tests of other promises, such as `one_false_pull_neither_raises_nor_ruins_a_score_and_is_outvoted`. Keeping two pulls of the budget for after one has carried something changed no figure.

| Epochs with good probes and empty pulls | 0 | 1 | 3 | 6 | 12 | 50 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Today's wait | 1 | 31 | 29 | 26 | 32 | 30 |
| With one pull at a time | 2 | 2 | 5 | 26 | 32 | 30 |
