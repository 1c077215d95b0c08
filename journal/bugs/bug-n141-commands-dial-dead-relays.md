# N141: Wallet commands choose relays that are blocked or dead, beside a client that knows better

**Fixed.**

- **Found by** a tester of the user's commands.
- **How it showed.** With 12 of 14 contacts blocked and the proxy working, 6 of 16 commands failed with "no validator could be reached". With 6 of 8 dead, 17 of 40 links from `wallet invite` named only dead relays.
- **Cause.** A command dialled 3 contacts at random, twice, and forgot which had failed. The client saved neither which relays it was using nor which it avoided.
- **Fix.** The list of relays has each one's standing. A command dials all contacts in turn, 0.7 s apart, until one answers: those that have failed last, and one that the client was using third at the latest. Its invitations prefer the same relays as the page's, and both name one that the client is using, if there is one.
- **Tests.** `a_command_reaches_the_ledger_by_the_one_contact_that_is_not_blocked`, `an_invitation_names_a_relay_that_works_among_many_that_are_untried` and `a_commands_invitation_does_not_name_only_relays_*`.
- **Cost.** `relays` has a new format, and is written whenever a standing changes. A command that is offline tries every contact, except a two-hop client's exits. Whoever is given an invitation learns that one of its relays carries the inviter's traffic. That relay may be behind NAT, which makes the link longer.
- **Tries at breaking it.** The tester's case of blocked contacts, run again by its fixer: 0 of 16 commands failed.
  Found by a tester: with 12 of 14 relays blocked and not dead, 5 to 30 of 40 links still named only blocked ones, since an untried relay ranked with one that worked. That is why one that works is now always named. A restart still forgets which relays have failed, so the other two may be blocked. With that change, its fixer ran the case once more: 0 of 40 at every stage, by command and by page.
  After the last fix, a tester's 16 commands outlasted outages of 8 and 16 s, and two-hop clients dialled nothing new.
- **Again, in a partition.** A tester cut all of a user's contacts but one off from the validators. They still shook hands, and a command kept each such connection for 10 s, so 26 of 40 commands failed.
  For a command, a contact now answers only once a request for a checkpoint has reached a validator by it (`a_command_reaches_the_ledger_by_the_one_contact_that_is_not_cut_off_from_it`). In the tester's case, run again, 0 of 40 failed, and the slowest took 4 s.
  That costs one more round trip for each connection, and while no validator is up a command dials every contact. A running client still tries one such relay in 10 s.
