# clients4 6: Another device reaches this one's loopback

- **Found by** an outside test.
- **How it showed.** A guest asked the shared proxy for the proxy's own address, and that for `localhost`. A guest of the TUN connected to a bypassed name whose address was 127.0.0.1.
- **Cause.** The proxies refused a guest only loopback addresses, and the TUN had no check.
- **Fix.** One check, in `Bypassed::addresses`, gives a guest none of this machine's addresses, for TCP and UDP. Refusing only the proxies' ports was rejected, since any other local proxy would do as well. Under the TUN a source address does not show a guest, because a NAT on the machine gives it one of the machine's, and a held port does not either, since a guest can choose its port. So the kernel's table must have a socket with both ends. It is read only when the destination is on this machine.
- **Tests.** `another_device_reaches_no_address_of_this_machine`, `only_a_socket_with_both_ends_is_this_machines`.
- **Cost.** A guest must reach a server on this machine directly, and not through the proxy. Under the TUN, a bypassed name for this machine is closed to unconnected UDP sockets, and on Android, which hides the table.
