# A chain's node was assumed to answer as geth does

**Fixed.**

- **Found by** an outside test, against a mock node.
- **How it showed.** A gateway's 403 with `{"message": "Forbidden"}` counted as a sent transaction. And after a restart, Nethermind's `AlreadyKnown` was reported as a refusal, and outbid by a quarter.
- **Cause.** A missing `result` was read as null, and the status was ignored. Two nodes' phrases were the only sign of a pending transaction.
- **Fix.** `chain/answer.rs` reads every answer. Only a `result` with status 2xx is a success, and a send's must be a hash. An answer with no JSON-RPC error counts as no answer, so it raises no gas price. After a refused send, the node is asked for the transaction by its hash.
- **Of the same kind, found by reading.** A revert was known only by the word in its message, and a refund's `too early` only there too. A node that gives the reason in `data` alone would have made a lagging node's `too early` pass for the token's refusal. The whole error is now searched, with its hexadecimal decoded, for the contract's own reasons. Numbers must begin with `0x`.
- **Wrong guess.** We meant to drop the phrases, and rely on the lookup alone. The outside test's node answers that lookup with null, as a load balancer or a private mempool can. So both count, and the phrases are compared as words.
- **Not tried.** No real geth, Nethermind, Besu, Erigon or reth was run. The tests' wordings are from memory of those programs, and the lookup was tried on anvil.
- **Tests.** `on_anvil_a_call_counts_as_sent_only_if_the_node_has_it`, and the three in `chain/answer.rs`.
