# N206: The page says "No relay is answering" when one is

**Fixed.**

- **Found by** two testers.
- **How it showed.** The page said so from a successful join until the first channel was open, and throughout a halt of the ledger, in which `trouble` was "that has not happened yet".
- **Cause.** That was the page's text for every client that had credit and no path.
- **Fix.** It blames relays only once one has failed and none answers, or if the trouble is a relay's. It shows any other trouble as `/v1/status` gives it, and none while the client is still connecting. A ledger with no quorum gives `no validator could be reached`.
- **Tests.** `the_page_blames_no_relay_after_a_join_until_one_has_failed` and `in_a_halt_the_page_blames_the_ledger_and_not_the_relay`, which run the programs.
- **Cost.** Those other troubles are shown in English, under a translated "Not connected". If the first dials get no answer at all, the advice comes only when they time out.
- **Tries at breaking it.** A tester's six kinds of block each gave the right advice within 29 s.
