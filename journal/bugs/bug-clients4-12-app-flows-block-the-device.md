# clients4 12: With `--app`, one program's datagrams take the whole device offline

- **Found by** an outside test.
- **How it showed.** After one datagram to each of 4,352 private addresses, no connection or query worked for 110 s.
- **Cause.** Direct flows, queries and connections shared 4,096 places, and nothing evicted a flow.
- **Fix.** Each kind has its own limit. The TUN's direct flows are now the proxy's, of which a spraying program evicts its own. A TUN also raises the limit on open files, as only a proxy did.
- **Tests.** `a_spray_of_direct_datagrams_leaves_a_tun_open_to_connections`.
- **Cost.** A device has 1,024 direct flows at once, where it could have 4,096.
