# A list of hosting ranges

A census needs probers with 12 times the users' traffic. Without one, a ring of rented addresses took 45 to 62% of the bytes in an outside study's model. So prefixes on a list that validators [vote on](votes-on-policy.md) share 1/32 of the weight, and a block weighs at most 3 knees.

`tollgate-market addresses` compares caps with the real dealer, among 40,000 relays at real addresses.
