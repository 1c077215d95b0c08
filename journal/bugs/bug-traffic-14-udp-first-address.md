# traffic 14: UDP to a name goes only to its first address

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A name had both kinds of address, and its server listened only on IPv4. None of 15 datagrams was answered.
- **Cause.** The exit kept the first address to which it had a route.
- **Fix.** A flow whose address refuses it moves to the next, with its first 16 KiB. After each second with no answer, the next address is sent one copy of the latest datagram. The first to answer gets the flow.
- **Tests.** `a_name_is_reached_though_its_first_addresses_refuse_or_lose_everything`, `a_flow_that_nobody_answers_keeps_its_first_address`.
- **What failed.** The first fix began at IPv4, and ignored ICMP. An outside test (lanes 1) found that one-way and slow flows to a server on IPv6 alone were then lost: `a_one_way_flow_that_its_first_address_refuses_arrives_whole_at_the_next`. Past a first address that is silent, only a server that answers one datagram within 1 s is found.
- **Rejected.** Moving on only at an ICMP error: a broken route is often silent. Moving the whole flow at each silence: a one-way flow, such as syslog, would lose what it had paid for. Sending to all addresses at once: 6 sockets, and 6 copies of everything.
- **Cost.** A flow that is unanswered for 1 s sends one unpaid duplicate to each other address, at most 5. At most 32 flows try at once, and the others wait.
