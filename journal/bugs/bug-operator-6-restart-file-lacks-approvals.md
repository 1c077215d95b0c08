# operator 6: A relay with a restart's own network file lets no invited user in

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a fully approved restart, a relay was given `restart/network.toml`. Its users and all invitations ended with `unproven restart`.
- **Cause.** That file is written before the witnesses approve. A node that trusts it never needs their approvals, so it never fetched them, and it answered `Eras` from its own copy.
- **Fix.** Before it shows a restart that lacks them, it asks the validators, at most once a second, and saves what they have.
- **Rejected.** Fetching once at the start, since the witnesses may approve later.
- **Test.** `a_node_with_a_restarts_own_file_shows_others_the_witnesses_approvals_too`.
- **Cost.** Such an answer may wait 1.5 s.
