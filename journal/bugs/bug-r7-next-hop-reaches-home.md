# R7: A next hop reaches the relay's own machine, its LAN and third parties

**Partly fixed.** A rendezvous relay that knows the contact of a relay behind it can still make that one send any public host 10 small datagrams a second, and one more for each message of the same size that it sends itself. A client can make a first hop send as many, and two for each request, to an address that it has once had the use of, such as an exit's.

- **How it showed.** A service on the relay's own public address was sent a TLS hello, and the denials told open ports from closed (also K20). With a made-up `via`, 64 requests sent 554 kB to a host that the client chose.
- **Cause.** Only exits' streams were checked against the operator's own network. A first hop punched towards whatever address its client named, and sent STUN to any rendezvous. A relay behind NAT sent 14 checks to whatever caller its rendezvous named.
- **Fix.** One `AddressGuard` checks destinations, next hops, rendezvous relays, callers and calls back. A first hop sends STUN only after the rendezvous's handshake.
  It punches only if the relay that is called has signed this call and this port, and `f + 1` validators have signed a [sighting](bug-s2-unreachable-without-the-ledger.md) of that relay at that address. A first fix used the prefix's certificate, which anyone could borrow for a neighbour in the same /24.
  A relay behind NAT sends at most 10 checks a second to one IP prefix. Beyond that a call gets one unpadded check, which opens the NAT, so the rendezvous gains no amplification.
  That one cannot be removed. No packet of a caller's gets in until the relay has sent one to that address, and a user behind a firewall can reach no witness but the rendezvous. A short TTL would stop it on the way, but the depth of a carrier's NAT is unknown, and behind symmetric NAT the check has to arrive.
  A first hop has the same limit towards a next hop's prefix, where each request had drawn 28 checks. Beyond it, it earns one more short check for each datagram that it hears from there, so that a real call still succeeds.
- **Tests.** `an_old_sighting_does_not_make_a_first_hop_an_amplifier`, `a_call_succeeds_though_neither_may_send_more…`, `at_home_a_next_hop_does_not_lead_to_the_relays_own_machine`, `at_home_no_request_sends_a_packet_to_the_operators_network` (IPv4 and IPv6), `a_relay_that_is_no_exit_sends_no_datagrams…`, `a_first_hop_punches_no_hole_on_a_missing_or_forged_sighting…`, `a_first_hop_sends_no_datagrams_to_a_neighbour_of_a_relay…`, `a_sighting_takes_more_validators_than_can_lie` and `a_rendezvous_that_makes_up_callers_cannot_use_its_relay_as_an_amplifier`.
  Expected to fail: `a_relay_behind_nat_sends_nothing_to_a_caller_that_its_rendezvous_made_up`.
- **Cost.** A first hop that makes over about 3 calls a second to one prefix repeats no lost check unless it hears from there. Relays and probers on one public subnet, or behind one router, cannot be each other's next hop, rendezvous or punched caller. The answer to `/v1/call` grows by 133 bytes for each validator. A punched second hop takes two more round trips, and `f + 2` signature checks. While one prefix's calls keep failing, its other callers get one check each, which a relay behind symmetric NAT may find too few.
- **Tries at breaking it.** The tests try a neighbour's sighting, another relay's, a forged one, and an answer for another port or call. A sighting does not expire, since a relay that is cut off from validators must stay reachable. So someone who once had an address, or who reaches validators through an exit there, can still draw datagrams to it. A relay cannot be used for that as a gateway, since a `Sighting` cannot be sealed (only read).
  A tester ran a punched exit through a restart, a move and a lost disk with no quorum, and it served. Forgeries were only read.
  After the limit on a first hop's checks, a tester's eight users were served through a punched exit, also at 15% loss. A deaf exit got 1,297 datagrams for 120 calls, against 1,680.
