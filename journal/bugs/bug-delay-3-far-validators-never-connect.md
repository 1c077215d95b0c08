# delay 3: validators that are far apart cannot connect again

**Fixed.**

- **Found by** an outside test, the first with delay on its links.
- **How it showed.** At a round trip of 360 ms the ledger worked. After a kill of all validators, or a partition of 12 s, it stayed halted for over a minute in 6 runs of 6, and no validator reached any other. One validator that was restarted stayed out too. At 300 ms and less it came back.
- **Cause.** Both ends dial. Commonware refuses a peer's call while it dials that peer, and a call needs the other end to be free for a whole round trip. Our pause between dials was 400 to 800 ms from the last one's start, and a refused dial takes two round trips.
- **Fix.** A validator stops dialling a peer for 5 s after that peer's password has come (`engine/src/net/right_of_way.rs`). The higher key yields at the first call, and the lower at the fifth, so it also works beside 30d6a837, and when only one end can reach the other. The ceremony of keys uses the same connections.
- **Rejected.** A longer pause for everyone slows every return, and only makes the collision rarer. Letting only the lower key dial shuts out a validator behind NAT, or one that has moved.
- **Tests.** `two_validators_that_are_far_apart_connect_though_both_dial`, at a round trip of 1 s, and `a_lower_key_is_yielded_to_at_once_and_a_higher_only_if_it_keeps_calling`.
- **Cost.** If a peer's address stops working within 5 s of its own last call, we dial it up to 5 s later.
