# N26: A two-hop user who can reach only her prepaid exits is locked out for good

**Fixed.**

- **How it showed.** A reviewer ran the test that [S8](bug-s8-prepaid-exits-given-up.md) replaced. With one blocked first hop and two prepaid exits, a download that took 25 to 60 s had not come in an hour.
- **Cause.** S8's fix never dialled a prepaid exit. A channel stays prepaid until a certified epoch ends it, and she could fetch none, so waiting did not help.
- **Fix.** After 30 minutes with no path, and once a connection has waited 10 s, the client makes a first hop of one prepaid exit, if another remains. The next takes 30 minutes more.
- **Why it cannot be a minute.** Until she dials, a user whose first hops are blocked sees just what she would see if the ledger were away too, and the dial itself spoils the channel.
  So a client that is served within a minute in the first case gives up a channel for nothing in the second, which is S8. Any wait is a bet, and this one is lost only by a user who is cut off for half an hour and comes back to a partition.
- **Tests.** `with_two_hops_a_client_whose_first_hops_stay_blocked_is_served_within_an_hour`, which is the first case; `…_prepaid_exits_are_given_up_half_an_hour_apart_and_never_the_last`; `…_a_user_who_comes_back_after_hours_offline_keeps_her_prepaid_exits`; and the simulation's world `blocked-hops`.
- **The simulation.** `Lockout` owes the path within 32 minutes, and `Exposure` allows the dial only after 30, with another prepaid exit left.
  A client's own dials excuse it less. It is a violation to dial the last exit, or one whose channel is still unused, and a client that has dialled every exit that it knew must find another within 60 s.
- **Cost.** Half an hour without a path, counted from the client's start. A lost bet locks one exit's change up until its channel expires, and leaves less prepaid for a partition.
  The last undialled exit is never dialled ([N27](bug-n27-last-exit-saw-the-address.md)), so a user who can reach nothing else still needs a new invitation.
- **Tries at breaking it.** A tester ran it in real time. She was served after 1,802 s, with one prepaid exit dialled.

## J70

No fix is possible, for the reason under "Why it cannot be a minute". Expected to fail: `with_two_hops_a_client_who_reaches_only_her_prepaid_exits_is_served_within_minutes`. A user who has dialled every exit has no private one, and the client rightly halts.
