# upgrade 3: a witness that knows one sitting validator does not cosign

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A witness started with only the founding file after three of four founders had left. The ledger needed it, and was still halted after 150 s.
- **Cause.** A list from one validator is set aside for three polls, and polls were 5 to 10 minutes apart.
- **Fix.** Until a node has taken up its first list, it polls again after 10 s when it has set one aside.
- **Tests.** `a_witness_whose_file_names_one_sitting_validator_knows_the_rest_within_a_minute`.
- **Cost.** A node that has just started gives the other validators 30 s to contradict a lone one, where it gave them 15 minutes or more. A running node waits as before.
- **What failed, and wrong guesses.** Asking the list's own members to confirm it proves nothing, since a forged list names the forger's.
