# N30: A false alarm when only cheats are up in a partition

**Fixed.**

- **How it showed.** In a planted history, the users' only honest relay was down throughout a partition, and a cheat served them. The checker reported `CutOff`.
- **Cause.** [T4](bug-t4-checker-passes-planted-violations.md) stopped counting a cheat's receipts as service, but still excused silence only if every relay was down, cheats included.
- **Fix.** Silence is also excused if every honest relay at which an honest user has a channel was down for the whole of that time.
- **Tests.** `users_whose_honest_relays_are_all_down_may_be_served_by_a_cheat_alone`, which failed before, and for the other side `an_honest_relay_that_comes_back_in_a_partition_must_serve`.
- **Cost.** None.
- **Tries at breaking it.** By reading only. It cannot excuse silence for want of any honest channel, since one must have been busy before. It looks at the channels of the whole run, so one that is opened at a running relay after the partition would still bring the false alarm.
