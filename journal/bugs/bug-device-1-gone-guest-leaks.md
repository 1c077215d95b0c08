# device 1: A removed guest's downloads leave by the uplink

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a container's or hotspot's link was removed, the uplink carried 37,000 plain packets with a site's address and payload in 200 s, and 40 MB were signed for.
- **Cause.** Packets from `tollgate0` were forwarded by any route, so they took the default one once the guest's subnet had gone. Nothing told the flow, and the TUN's TCP retransmitted for ever.
- **Fix.** A policy rule denies them default routes, and the filter lets them out only by a link on which that guest has spoken. Either refusal sends an ICMP error, which ends a UDP flow. TCP gives up after 2 minutes of unanswered retransmissions.
- **Tests.** `a_removed_containers_stream_ends_and_does_not_leave_by_the_uplink`, `a_guests_stream_does_not_leave_by_a_hotspots_link_that_has_become_the_uplink`, `a_download_ends_if_its_application_has_gone_but_not_if_it_has_paused`.
- **Cost.** A guest that the machine reaches only by its default route gets no answers.
- **Rejected, and wrong guesses.** Each guard alone. The routing rule misses a provider's route to a private range. The filter misses a Wi-Fi card that stops being a hotspot and joins a network. A conntrack mark would have clashed with other programs' marks.
