# N5: A client says that no relay could be reached while its first dial is under way

**Fixed.**

- **How it showed.** `a_client_whose_relay_answers_blames_the_validators_that_do_not` failed about 1 time in 20 on a loaded machine.
- **Cause.** A call to the ledger fails at once while the only relay is being dialled for a session, and that was reported as the relays' fault.
- **Fix.** No such trouble is reported until a dial has ended.
- **Tests.** `a_client_does_not_call_its_relay_unreachable_while_its_first_dial_is_under_way`, which holds the dial back.
- **Cost.** A client that starts offline names its trouble only when its first dial has failed.
- **Tries at breaking it.** By reading only. It is silent only while there is a hop and no session has yet failed, so a client that knows no relay, or whose dial fails, still names its trouble. Nothing was found.
