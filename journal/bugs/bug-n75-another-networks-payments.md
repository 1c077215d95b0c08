# N75: `send-list` and `wallet history` count payments made on another network

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** A founder rehearsed a list on one network, and ran it on the real one with the same key. It said that the line was already sent and should be removed. The payee had nothing.
- **Cause.** The history is kept beside the key, and only its pending lines were checked against the network.
- **Fix.** Each line names its network, and `history::read` leaves out the others.
- **Tests.** `a_line_that_was_paid_on_another_network_is_not_named_as_sent`.
- **Cost.** The history's lines gain `network`. Older lines still count everywhere.
- **Tries at breaking it.** The tester's case, run again by its fixer.
  A tester found that the history still listed the other network's channels: [N113](bug-n113-another-networks-channels.md).
