# N127: `relay init` takes one validator's word for its last secret

**Fixed.**

- **Found by** a tester of the fix for [N104](bug-n104-restored-relay-loses-its-secret.md).
- **How it showed.** One validator of four had missed a rotation, and the other three were 1.2 or 2 s away. `init` took the retired secret without a warning, in 2 runs of 3. When that validator had an empty folder, it drew a new secret, which locks the users out, in 3 of 3.
- **Cause.** It stopped waiting 3 s after the first answer, or at once if the others failed.
- **Fix.** It waits for all the validators in the network file but as many as may lie, gives the rest 3 s more, and fails with fewer.
- **Tests.** `the_last_secret_is_not_taken_from_one_quick_validator` and `the_last_secret_is_not_guessed_without_a_quorum`. Both fail without the fix. In the tester's two cases, `init` took the right secret 10 times of 10.
- **Cost.** A bonded key cannot be set up while a third or more of the file's validators are out of reach, so an old network file may have to be replaced. A key that is not bonded does not ask. A rotation that no honest validator in that quorum has heard of is still undone.
- **Tries at breaking it.** A tester got the right secret with stale, wiped, paused and distant validators, and a rotation in a halt. A network file that was trimmed by hand to one or two stale validators gave the retired one.
