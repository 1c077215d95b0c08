# inputs 3 and 4: A lead kills its partners, or has them dial their own loopback

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Ten orders of 1 MiB aborted each invited prober. A rendezvous or a contact at 127.0.0.1 was dialled on a public network.
- **Cause.** Every message of a team could be as long as a trace, and nine decoded ones could wait. Nothing looked at an address that another prober had named.
- **Fix.** The first byte of a message decides its limit: 32 KiB for `Attach`, 1 MiB for a trace, and 2 KiB for the rest. A descriptor may have 4 KiB. A message takes memory only as its bytes come, and one order waits at most. So a connection holds two orders, and the draw bounds a lead's connections. A named address must be at least as public as the certified address of the relay that is being probed. That covers partners' contacts, and the rendezvous of a probe, a partner and a sink.
- **Tests.** `only_a_trace_may_be_as_long_as_a_trace`, `a_public_relay_is_not_called_by_way_of_a_private_rendezvous`, `nobody_can_name_an_address_that_is_more_private_than_the_relays`. The outside script for the orders closed a socket that the partner now closes first, so a copy that allows for that was run.
- **Cost.** A prober with a private address is no partner at a public relay.
