# N195: A newcomer with `--config` who is killed while joining forgets the invitation

**Fixed.**

- **Found by** a tester of the clients, on reading.
- **How it showed.** With the ledger halted, `client --config FILE --invite LINK` was killed while it waited for its gift. Started again without the link, it asked for an invitation.
- **Cause.** [N99's fix](bug-n99-invitation-forgotten-in-a-halt.md) wrote `data/joining`, and did not read it under `--config`.
- **Fix.** It is read then too, unless the file has an invitation of its own. The client never writes to that file, so a link in it may be the newer.
- **Tests.** `a_newcomer_with_a_configuration_file_who_is_killed_while_joining_keeps_the_invitation`, which is that case on real programs.
- **Cost.** One more write for each gift. A join that has failed now ties its folder to that invitation's network at once, where that took 10 s. An invitation to another network is then refused, with the advice to use another folder.
- **Tries at breaking it.** A tester killed it twice in an outage, the second time after 7 s, and the gift was forgotten: the client counted as joined before the wallet had saved it. A gift is now saved before the ledger is asked (`a_gift_that_waits_for_the_ledger_outlasts_a_kill_at_once`). Run again, all 8 variants had their credit.
  Another tester's newcomer kept its gift 3 times of 3. That tester found the cost above.
