# N99: A newcomer who is stopped while joining forgets the invitation

**Fixed.**

- **Found by** a tester of the operator's tools, on reading.
- **How it showed.** With the ledger halted, `client --invite` waits to take the gift. Stopped then and started without the link, it asked for an invitation, though `--invite` "is remembered".
- **Cause.** The link was saved only after the start, so that a bad one is not kept.
- **Fix.** The client writes it to `data/joining` once its relays have answered, and before it makes a key. A start with no link takes it from there, whether it came by the flag or by the page. It is removed once the client has joined, or its gift has turned out to be spent. If its relays no longer answer, the page asks for another, while the client goes on trying it.
  SIGHUP, which a closing terminal sends, used to be a kill. It is now a clean stop for every role, except under `nohup`.
- **Tests.** `a_newcomer_who_is_stopped_while_the_ledger_is_halted_*`, `a_newcomer_who_is_killed_*` and `a_closed_terminal_stops_a_client_cleanly_*`.
- **Cost.** One more write in a join.
- **Tries at breaking it.** A first fix saved the link only at a clean stop. In a tester's halt, SIGTERM and SIGINT kept it, and SIGHUP and a kill did not.
  A tester of the second fix found that a remembered invitation whose relays were blocked kept the page from asking for another, and that a halt of over a minute still forgot it. Both are mended: `a_newcomer_whose_remembered_invitation_leads_nowhere_*`, and an assertion in `a_key_whose_gift_got_no_answer_*`.
  A tester's link survived SIGKILL and SIGHUP. A halt of over 60 s erased it, and blocked relays then left no form to paste another into, which led to the last change.
  Another tester had the remembered gift taken meanwhile, and every start then failed. The page now asks for another (`a_newcomer_whose_remembered_gift_has_been_taken_*`).
  Of a later tester's 24 joins that were killed at random, the 22 that had made a key resumed with their credit. That tester also found [N181](bug-n181-joined-client-with-a-spent-gift.md) and [N188](bug-n188-late-join-form.md).
