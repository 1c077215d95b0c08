# blames 3: Behind a NAT to loopback, a UDP flow ends at its first answer

**Open.** No fix was built.

- **Found by** an outside test of the fix for [datagrams 5](bug-datagrams-5-socket-closed-early.md), which caused it.
- **How it showed.** A guest reached the loopback proxy by `route_localnet`, DNAT and SNAT to 127.0.0.1. It got 1 of a stream's 200 datagrams.
- **Cause.** On Linux a free loopback port is taken for a socket that has closed. Such a NAT's ports are free too.
- **Why that fix stays.** The old bug was worse and commoner: any local program that closed early could cost 61 MB.
- **Options.** The two cases look the same at the UDP port. The association's TCP connection could tell them apart, if its source port is free as well. That needs a second probe, passed from the proxy to each flow.
- **Tests.** Expected to fail: `a_stream_to_a_device_behind_a_nat_to_loopback_lasts_while_it_sends`.
