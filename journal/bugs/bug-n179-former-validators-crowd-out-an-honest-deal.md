# N179: Former validators' answers crowd an honest one out of a newcomer's deal

**Fixed.**

- **Found by** a tester who read the fix of [K15](bug-k15-one-validator-deals.md). It has been shown only by its test, since it takes lying validators.
- **How it showed.** A relay forwarded a pass to two members of an old list, then to a liar, and then to an honest validator. Its user took 2 of the honest one's 4 relays. With 7 former members she would take none.
- **Cause.** An old list's answers did not count towards `f + 1`, but were merged with those that did, and a client takes only the first 8 relays.
- **Fix.** They are used only if too few recent members answer, and then only for relays that the client knows (`uplink/src/oblivious.rs`).
- **Tests.** `the_answers_of_an_old_lists_members_crowd_out_no_honest_one`.
- **Cost.** None.
- **Tries at breaking it.** Sitting liars still share the 8 places with the honest validator, which is part of what is left of K15.
  A tester's 8 joins, with validators healthy, paused, killed or restarting, went as before. No liars were tried.
