# R7: A next hop reaches the relay's own machine, its LAN and third parties

**Partly fixed.** A client can still make a relay send 28 small datagrams for each request to a host in the /24 or /48 of some other relay, by borrowing that one's prefix certificate.

- **How it showed.** A service on the relay's own public address was sent a TLS hello, and the denials told open ports from closed (also K20). With a made-up `via`, 64 requests sent 554 kB to a host that the client chose.
- **Cause.** Only exits' streams were checked against the operator's own network. And a first hop punched towards whatever address its client named, and sent STUN to any rendezvous.
- **Fix.** One `AddressGuard` checks destinations, next hops, rendezvous relays, callers and calls back. A call's answer carries the relay's prefix certificate, and a first hop sends nothing without a genuine one for that address. It sends STUN only after the rendezvous's handshake.
  What is left needs a certificate for one address and one key. Waiting for the next hop's first datagram would need none, but fails for every first hop behind NAT or a firewall. A rendezvous can likewise name any public caller, since callers have no certificates.
- **Tests.** `at_home_a_next_hop_does_not_lead_to_the_relays_own_machine` was ignored, and now makes its own namespace. In `a_relay_that_is_no_exit_sends_no_datagrams…` the accomplice answers in the new form. Both pass, with the same assertions.
  New: `at_home_no_request_sends_a_packet_to_the_operators_network` (IPv4 and IPv6), `a_first_hop_punches_no_hole_on_a_missing_forged_or_other_prefixs_certificate`, and, expected to fail, `a_first_hop_sends_no_datagrams_to_a_neighbour_of_a_relay…`.
- **Cost.** Relays and probers on one public subnet, or behind one router, cannot be each other's next hop, rendezvous or punched caller. The answer to `/v1/call` has changed, and there is a new file, `prefix-certificate`. A punched second hop takes two more round trips and a pairing.
- **Tries at breaking it.** Only read: destinations, both of a next hop's addresses, helpers, callers and calls back all pass the guard. The changed tests keep their assertions. The accomplice's answer now has no certificate, which makes that test weaker alone, but the two new ones cover forged and borrowed certificates.
