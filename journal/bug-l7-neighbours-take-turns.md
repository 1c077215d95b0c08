# L7: A neighbour cuts an honest score to a third, for as long as it likes

**Partly fixed.** Neighbours in its IP prefix that take turns to be barred can still cut an honest relay's score to a third, until a long pull finds them together. Neighbours can also cut it in part while a prober's false low pull is among the relay's last five.

- **How it showed.** Three identities in its prefix, each fast in 3 pulls of 5, held a steady link of 20 Mbps at a score of 7.
- **Cause.** Their medians added up to three times what the prefix ever gave at once, and the excess was taken from all its relays alike.
- **Fix.** The prefix's total goes first to what each relay reached in its worst pull, then in its second worst, and so on. The worst figures of the same pulls always fit, so a steady relay keeps its rate. The total is the same as before, so no cheat gains.
- **Tests.** `neighbours_that_take_turns_in_pulls_take_nothing_from_a_relay_on_its_own_link`. Expected to fail: `neighbours_that_take_turns_to_be_barred_take_nothing_from_a_relay_on_its_own_link`, and `one_false_pull_lets_neighbours_that_take_turns_take_nothing_from_a_steady_relay`, in which 20 Mbps scores 13.
- **Cost.** None. Neighbours that are each pulled while the others are barred can still cut a score, until a pull finds them together. So can they in part while a false low pull is among the relay's last five.
- **Tries at breaking it.** A reviewer ran three neighbours that took turns to be barred, so that each was pulled alone. The steady link of 20 Mbps scored 7 again. The best lead is to forget a relay's pulls when it is barred.
