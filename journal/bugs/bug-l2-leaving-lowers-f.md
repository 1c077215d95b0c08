# L2: Leaving can lower `f`, and a nominee that never joins blocks leaving

**Fixed.**

- **How it showed.** After three newcomers were approved together, or one of seven was replaced, seven could shrink to four with no vote. In a committee of six nobody could leave once a nominee had come and gone.
- **Cause.** The least size was fixed at the last vote, from the committee of that moment.
- **Fix.** It is no longer kept. A member may leave if those who are staying now would keep their `f`, and at least 1.
- **Tests.** The two `leaving_does_not_lower_f_…`, and `leaving_is_not_blocked_by_a_nominee_that_never_joined`.
- **Cost.** A rule and the snapshot's format changed. Founders who want to go below `3f + 1` need the quorum to evict them.
- **Tries at breaking it.** Read only: no order of leaving and approving was found that lowers the `f` of those who stay.
