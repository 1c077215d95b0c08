# N99: A newcomer who is stopped while joining forgets the invitation

**Fixed.**

- **Found by** a tester of the operator's tools, on reading.
- **How it showed.** With the ledger halted, `client --invite` waits to take the gift. Stopped then and started without the link, it asked for an invitation, though `--invite` "is remembered".
- **Cause.** The link was saved only after the start, so that a bad one is not kept.
- **Fix.** It is saved at a stop too, if the newcomer has got as far as having a key. After an error or a kill, or from the page, the link is still asked for again.
- **Tests.** `a_newcomer_who_is_stopped_while_the_ledger_is_halted_keeps_the_invitation`.
- **Cost.** None.
- **Tries at breaking it.** In a tester's halt, SIGTERM and SIGINT kept the invitation. SIGHUP forgets it, as a kill does.
