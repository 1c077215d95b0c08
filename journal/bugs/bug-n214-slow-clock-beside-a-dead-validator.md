# N214: With one validator down and another's clock slow, no epoch settles

**Fixed.**

- **Found by** the check of the promises.
- **How it showed.** With one of four killed, and a clock 3 s, 10 s or an hour slow, no epoch settled in 40 to 70 s, and a transfer took 7 to 8 s. One settled within 4 s of the clock being set. With all four up, that clock did no harm.
- **Cause.** Every block then needs the slow validator's vote, which it withholds from a block that is over 500 ms ahead of its clock. So only its own blocks become final, and a grace ends only once `f + 1` proposers have made one.
- **Fix.** A leader offers its parent's time, which every voter takes, once the log has twice in a row gone on without its block, and each time it saw a proposal over 1 s behind its own clock. In an outage the log does not go on, so with right clocks the first block after one still bears the true time, as [N83](bug-n83-ledger-time-falls-behind.md) needs.
  No rule of voting or of the ledger has changed, and no block's time is later than before. So the log cannot run further ahead, and a grace still takes its time and `f + 1` proposers.
  Letting the slow validator follow `f + 1` peers' clocks was rejected: a liar and one fast clock could then take the log an hour ahead.
- **Tests.** `epochs_settle_with_one_validator_down_and_anothers_clock_ten_seconds_slow`, `epochs_settle_with_one_validator_down_and_anothers_clock_wrong_by_seconds_or_an_hour`, `with_f_down_and_one_wrong_clock_every_leader_makes_blocks_and_the_log_is_never_ahead`, `a_leader_yields_only_after_the_log_has_twice_gone_on_without_it_beside_a_slow_clock`.
  In the first case, at 3 s and an hour slow, 3 epochs of 10 s settled in 40 s.
- **Cost.** While both faults last, the log keeps the slow clock's time, a transfer still takes 3 to 5 s, and the health check says nothing. By reading: a validator whose clock is fast now gets every third block in with its parent's time, also after an outage, as a slow one always could. A liar whose vote is needed can now let epochs settle by a time that lags.
- **Tries at breaking it.** Only by its author: 100 fresh seeds of the engine's faults, and 32 of each of the validators' two stories, all passed.
  With right clocks, a tester's 85 s of pauses, kills and cuts showed no block with its parent's time, and no grace cut short. A clock an hour fast or slow settled no epoch early. With one validator down and a clock 10 s or an hour slow, epochs settled and no transfer failed. Pay and scores in that state were not looked at.
