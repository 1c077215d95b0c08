# N214: With one validator down and another's clock slow, no epoch settles

**Open.** While `f` validators are down and the clock of another is 3 s or more slow, no epoch settles and transactions take seconds, though the health check passes; nothing is lost, and it ends once that clock is set.

- **Found by** the check of the promises.
- **How it showed.** With one of four killed, and a clock 3 s, 10 s or an hour slow, no epoch settled in 40 to 70 s, and a transfer took 7 to 8 s. One settled within 4 s of the clock being set. With all four up, that clock did no harm.
- **Cause.** By reading: every block then needs the slow validator's vote, which it withholds from a block that is over 500 ms ahead of its clock. So only its own blocks become final, and a grace ends only once `f + 1` proposers have made one.
- **Fix.** None was built. A leader whose blocks keep failing could offer its parent's time, which every voter takes. But blocks also fail in an outage, and the first after it would then bear the time from before it, which [sets nodes' clocks back](bug-n83-ledger-time-falls-behind.md). That needs more testing than there was time for.
- **Tests.** `epochs_settle_with_one_validator_down_and_anothers_clock_half_a_second_slow`. Expected to fail: `epochs_settle_with_one_validator_down_and_anothers_clock_ten_seconds_slow`.
- **Cost.** None.
- **Tries at breaking it.** There is no fix to break.
