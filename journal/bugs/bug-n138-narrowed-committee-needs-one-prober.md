# N138: One prober that is down stops a contested prefix's scores for a day

**Fixed.**

- **Found by** a tester of the fix for [L1](bug-l1-committee-places.md).
- **How it showed.** A short outage of three small probers made a prefix contested. A prober with 4 of the 9 places then went down, and the score was withheld for 144 epochs, though the other 5 places would have given one. No score was wrong, and pay was only held.
- **Cause.** Narrowing left 8 places, of which that prober had half, and nothing but time ended it.
- **Fix.** An epoch in which most places are silent, or find under half of what most probers do, ends the narrowing. A ring cannot bring that about, since narrowing never leaves it half of the places.
- **Tests.** `a_prober_with_a_minority_of_the_stake_that_is_down_stops_a_contested_score_for_one_epoch_only`, `a_prober_that_cannot_reach_a_contested_relay_stops_its_score_for_one_epoch_only`.
- **Cost.** Such an outage still withholds one score. After it, and after any epoch without reports, a ring can hold one more score down before the prefix is contested again. As under L1, a prober with half of the narrowed places can still lower a score by up to half.
- **Why that breaks no promise.** [The promises](../../docs/promises.md) assume that at most a tenth of the probers' stake colludes, and narrowing never leaves a tenth half of the places. Promise 4 bounds a score from above only.
  The odd score that a ring holds down is among [the limits](../../docs/spec/scores.md#limits).
- **Tries at breaking it.** L1's rings were run again, and pass. A tester broke the first fix with a prober that was up and could not reach the relay, so that it reported 0. That is the second test.
  A tester killed the large prober, and dropped its packets: one score was withheld each time. With its connections reset the score never came back, which led to the second part of the fix.
  That tester's case was run again after it: one score was withheld, and the next 7 were given.
