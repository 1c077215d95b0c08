# J102: a large genesis shuts invited users out

**Partly fixed.**

- **Found by** a run of the live lab, whose genesis funded 62,500 accounts.
- **How it showed.** Each invited user downloaded 2.7 MB through a relay, and the validators' allowance ran out.
- **Cause.** Relays asked validators for the genesis. They have since come to answer from their own copy, but send no reply of over 2 MiB. So by the code, no invitation to a network with over 52,000 first accounts could ever work, and `found` accepted such a plan.
- **Fix.** `found` refuses a plan with over 10,000 accounts, and names `wallet send-list`. Existing networks and their restarts are not affected.
- **Tests.** `a_plan_whose_genesis_would_be_too_long_for_invited_users_is_refused`, `newcomers_get_the_longest_genesis_without_the_validators`.
- **Cost.** Founders with a longer list pay it after the founding.
- **What is left.** On a network that was already founded with over 52,000 accounts, an invitation alone still admits nobody. The genesis would have to be sent in pieces. By reading, lifting the 2 MiB limit would only pass the test: 2.7 MB puts a connection 23 s into debt on its rate limit, and a newcomer must get the eras too within 15 s. Expected to fail: `newcomers_get_a_longer_genesis_that_an_earlier_release_founded`.
