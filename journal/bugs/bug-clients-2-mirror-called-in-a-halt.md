# clients 2: In a halt, clients call a mirror though no relay is blocked

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** With 2 of 4 validators down, `wallet balance` and a joining client each called the mirror after 10 s.
- **Cause.** Any request that relays left unanswered for 10 s took a detour. In a halt, no way has an answer.
- **Fix.** After 5 s the client has `f + 1` validators sign a fresh nonce through its relays, which needs no quorum. If they do, it takes no detour. If the signed epoch then moves on while requests still fail, the ledger has not halted, and it does.
- **Tests.** `neither_a_command_nor_a_newcomer_calls_a_mirror_in_a_halt`. The change of epoch has none.
- **Cost.** A relay that connects and hangs delays a detour by 5 s more. One that picks out these sealed inquiries, and forwards nothing else, can delay it until the epoch ends.
- **Rejected, and wrong guesses.** Believing a relay's or one validator's "not yet". A censor's relay could then keep a user from her mirror for ever.
- **What is left.** With `f` or fewer validators answering, a halt looks like a relay that forwards nothing, and the mirror is still called. Expected to fail: `a_newcomer_calls_no_mirror_while_every_validator_is_down`.
- **Why no client can pass that test.** A censor's relay can send exactly what an honest one sends while every validator is down, since no validator signs anything then. One must lead to the mirror within a minute, so the other does too.
