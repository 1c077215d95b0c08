# N79: `/v1/endpoints` lists an old committee from an old or empty disk

**Fixed.**

- **Found by** a tester of the core.
- **How it showed.** A validator that came back cut off, with an old disk, answered 200 with an evicted member and without the new one.
- **Cause.** The path was exempt from the check for freshness, so that seeds would work in a halt.
- **Fix.** It is exempt only for a request with `Cache-Control: max-stale`. Nodes send that, and check the answer against a certified list.
- **Tests.** `a_validator_that_has_not_caught_up_lists_the_members_only_to_one_who_takes_a_stale_list`.
- **Cost.** A script gets 503 there during a halt.
- **Tries at breaking it.** A tester saw 503 in a halt, and 200 only with `max-stale`, and read the other paths.
