# J29 and J30: Cheap identities are dealt too many users

**Open.** Neither changes a score, a cap or a payment. Both come from [the attacks on the census](../census-attacks.md), and no fix was built.

| Bug | Cause | Why the obvious fix fails | Expected to fail |
| --- | --- | --- | --- |
| J29. One link in many prefixes counts about 1.5 times | A figure is 7/6 of what was sent, for the users' share, and friends among the sinks stand in for real places | Without those margins, a busy honest relay, or one that some sinks refuse, is cut | `identities_on_one_link_with_friends_among_the_sinks_are_dealt_within_a_quarter_of_it` |
| J30. Fresh identities take the newcomers' room: 43% of deals at 90% load | Until a census, they look like volunteers who have come to an overloaded network | Holding them to 1/64 keeps real volunteers idle when they are most needed | `fresh_identities_get_under_a_fifth_of_the_deals_in_a_full_network` |
