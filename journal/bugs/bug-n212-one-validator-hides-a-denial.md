# N212: One validator that is catching up stops a relay from reading its quota back

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** One validator of four had restarted, and could not reach its peers. A relay that had joined in mid-month came back with an empty disk, counted 0 for the month, and carried 1,237 MB of a quota of 1 GB.
- **Cause.** A call that no validator could answer failed with the last one's error. Three "not found" and then one "catching up" gave "catching up", always in that order, so the relay never got past an epoch in which it had no row.
- **Fix.** Once over two thirds have said "not found" or "pruned", the call fails with the commoner of those two.
- **Tests.** `one_validator_that_answers_last_does_not_hide_that_the_rest_have_no_such_row`. In the first case, run again, the count was back after each of 6 starts, and the relay carried 746 MB.
- **Cost.** None.
- **Tries at breaking it.** Other refusals, such as of a transaction, are still reported as the last validator gave them.
  Beside a validator that was stuck catching up, a tester's wiped relay had its count back after 6 starts of 6.
