# datagrams 8: Datagrams to one dead destination make a client drop healthy exits

**Fixed.**

- **Found by** an outside test.
- **How it showed.** At 50 datagrams a second to an address that no exit had a route to, two exits were dropped within 40 s, and 3 MB went in fees.
- **Cause.** Each datagram was a new dial. Past its limit on failed dials an exit says `Busy`, which the client held against the last path that it tried.
- **Fix.** `Busy` is not held against an exit that has denied one of this client's dials for its destination in the last 10 s, unless another exit then reaches the destination. That also covers refused TCP retries, and a spray of dead destinations, but not [a site that drops packets](bug-blames-4-site-that-drops-packets.md).
- **Rejected.** Pausing a flow after a failed dial, which helps only one socket with one destination. Never blaming `Busy`, which would keep exits that serve nobody.
- **Cost.** An exit that is busy for another reason is left later, while some of the user's dials fail there and no other path succeeds. A dishonest one gains nothing, since it could already say `Refused`.
- **Tests.** `no_exit_is_blamed_for_limiting_datagrams_to_a_destination_that_none_can_reach`. `an_exit_that_is_always_busy_is_blamed_though_it_once_refused_a_dead_site` guards the other side.
