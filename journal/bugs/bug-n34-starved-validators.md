# N34: Six validators on a twelfth of a core pay over 30 s late

**Fixed.** When six validators share 8% of one core and the leader is killed, relays waited 36 to 105 s for their pay; nothing is lost.

- **Found by** the check of the promises.
- **How it showed.** In the outside check's trial `starved`, seed 27203 at 9db95d9: 105 s, against its bound of 30, on 32 cores at a load of 150 to 330. With four validators on 15% of a core, the other two seeds took 5 and 6 s.
- **Cause.** Not traced in real processes beyond this: each validator had under 2% of a core, in turns of 16 ms. Views took up to 15 s, and epochs were late before the kill. All was well 6 s after the ration ended.
  It is no regression. The same trial alone, three times on each program side by side, took 48, 36 and 57 s at 9db95d9, and 78 s or over 120 s before the fixes. The validators got their whole ration in those runs, so the machine's load does not explain it.
  A simulation in which each message sent takes its turn on the CPU has a cliff. At 4 to 8 ms a message the epoch settles in under 3 s, at 10 ms in 5 s, at 12 ms in 18 s, and from 14 ms on not within a minute.
  The likely reason is that some messages go by timers, and so do not slow down with their sender. In a grace, `Behind` alone is 50 a second.
- **Fix.** `Behind` is gone. A validator now speaks three times in a grace, and repeats itself once a second. Timeouts, and the repeats of a vote to skip, [follow the measured step](../quorum-grace.md#timeouts), with no restart of consensus. Some ration will always be too small.
- **Tests.** `validators_that_send_50_messages_a_second_settle_within_30_s_of_their_leaders_death` now passes, in 18 s. It models only the cost of sending, and its 20 ms is chosen, not measured. The trial `starved` alone, on real processes with the same seed and six founders, took 20.9 s in its one run. That run failed for another reason, which was not traced: one client signed for 12,349 bytes more than its applications moved.
- **Cost.** None.
- **Tries at breaking it.** None yet.
