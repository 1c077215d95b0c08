# datagrams 1: An IPv6 relay makes IPv4 relays unreachable

**Fixed.**

- **Found by** an outside test, on a network of namespaces with both families.
- **How it showed.** An IPv4 relay on a dual-stack machine took its open port for closed, once the network had an IPv6 relay. Behind NAT, 5 of 8 relays chose the IPv6 rendezvous. Each said "by hole punching", and no user got in.
- **Cause.** A helper calls back at the address that it was called from, and a caller punches from the socket that reaches the rendezvous. So a helper can only serve an address of its own family, and `helpers` took any.
- **Fix.** `helpers` keeps those in the family of the prefix where validators see the relay. A saved rendezvous of the other family is not kept. The same filter stops IPv4 helpers from vouching for a closed IPv6 port.
- **Cost.** Validators deal helpers of any family, so a relay of the rarer one may get none. With an address of its own it is then taken to be open, as a first relay is. Behind NAT it says that it has no rendezvous, where it used to announce a way that could not work.
- **Tests.** `on_two_families_an_ipv6_helper_does_not_call_an_open_ipv4_port_closed` and `on_two_families_a_relay_behind_an_ipv4_nat_waits_for_an_ipv4_rendezvous`.
