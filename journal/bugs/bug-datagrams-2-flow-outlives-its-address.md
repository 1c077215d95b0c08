# datagrams 2: A UDP flow stays dead, and paid for, after its exit's address changes

**Fixed.**

- **Found by** an outside test, which replaced an exit's IPv4 or IPv6 address during a flow.
- **How it showed.** The session resumed and new flows worked, but the old flow had no answer in 200 s. Its datagrams were paid for.
- **Cause.** A connected socket keeps its source address. Once that is gone, IPv4 sends fail and IPv6 answers go nowhere. Only TCP connections were tied to `SourceAddresses`, and the application's own sends kept the flow from expiring.
- **Fix.** Each `UdpPort` watches its source, and a flow fails once its port's is gone. The client opens a new flow for the next datagram. The watch belongs to the port because a flow may move to the other family while it searches a name's addresses.
- **Not chosen.** Ending a flow on a failed send would miss IPv6, and would end flows on a passing error.
- **Cost.** An idle read polls one more future. The address is checked every 5 s, so that much of a flow can still be paid for and lost, as in any other outage beyond the exit.
- **A short loss (families 4).** An outside test took the address away for 7 s and gave it back. The flow came back on another port, so a site that only streams to the first was not heard again. That is kept: a NAT's new mapping does the same, TCP connections end by the same check, and waiting longer would make every real move lose and charge more.
- **Test.** `on_two_families_a_udp_flow_ends_when_its_exit_loses_the_address_that_it_is_sent_from`.
