# N158: Keys with like names share a history

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** `wallet history` for `treasury.two` listed a payment of `treasury.one`.
- **Cause.** The file's name drops the key's extension, and its lines did not say whose they were. A new key at an old path inherited them too.
- **Fix.** Each line names its key's account, and others' lines are skipped.
- **Tests.** `a_key_has_none_of_the_history_of_another_with_a_like_name`.
- **Cost.** One more field in each line. Older lines count for any key.
- **Tries at breaking it.** A tester's three keys with like names each paid once, and had their own histories.
