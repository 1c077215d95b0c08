# service 1: A blocked user with no credit does not follow new keys through her mirror

- **Found by** an outside test.
- **How it showed.** After a change of era, 18 of 24 blocked users had not collected their allowances a minute after their time. Some were stuck for 15 minutes.
- **Cause.** The mirror's route said `LacksEras` at once, while the dials of the blocked relays were still timing out. `LastResort` dropped a detour's error if it came first, and reported the relays' `Unreachable`. So the uplink never heard that there was an era to fetch.
- **Fix.** The detour's branch fetches the eras by the detour, asks the other routes for a rival, and repeats its request. A detour's other errors are reported too, if the relays have said nothing. Only passing `LacksEras` up was rejected: the uplink's question for eras is answered first, and with nothing, by any relay that is cut off, and a lying mirror could have cut the relays' attempts short.
- **Tests.** `a_user_with_no_credit_follows_new_keys_by_a_mirror_if_her_relay_is_blocked_or_cut_off`.
- **Cost.** Up to 1.5 s, once an era, for the look for rivals.
