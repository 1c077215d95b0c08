# owners 4: `relay status` says that a running relay of the last release has earned 0 B

**Fixed.**

- **Found by** an outside test. It was a regression of the fix for pay 14.
- **How it showed.** The program was replaced, and the relay not yet restarted.
- **Cause.** The command printed the new field `kept`, which defaulted to 0.
- **Fix.** It works the figure out from fields that every release sends.
- **Tests.** `the_statement_of_a_relay_that_does_not_say_what_it_kept_ends_with_its_earnings`.
- **Cost.** None.
