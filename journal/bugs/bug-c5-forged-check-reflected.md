# C5: One forged datagram is reflected 47-fold

**Fixed.**

- **How it showed.** 107 bytes with a victim's address brought the victim 5,074, in 15 datagrams.
- **Cause.** A relay behind NAT took an ICE check from any source, and then checked that source 14 times.
- **Fix.** It sends checks only to the address that the rendezvous saw. Any other gets one answer for each check, padded to no more than the check. Refusing other addresses would have shut out users whose carrier gives them another for UDP.
- **Tests.** `one_forged_check_does_not_turn_a_relay_on_a_third_party` passes. `a_call_succeeds_from_another_address_than_the_rendezvous_saw` guards what was kept.
- **Cost.** None.
- **Tries at breaking it.** By reading only. Checks go to the whole IP prefix that the rendezvous saw, so a forger can still turn a relay on a neighbour in its own /24 or /48. Nothing was found for any other address.
