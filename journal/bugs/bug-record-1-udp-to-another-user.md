# record 1: An exit hands one user's UDP answers to another

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A few of 2,830 new flows got datagrams that a server was still sending to another user's ended flows.
- **Cause.** The kernel may give a closed socket's port to the next flow at once. A socket also heard from anyone between `bind` and `connect`.
- **Fix.** A port does not serve the same destination again for 2 minutes, and a new socket is emptied once it is connected.
- **Tests.** `no_port_serves_one_destination_twice_in_two_minutes`.
- **Cost.** An exit opens at most about 200 flows a second to one destination, and 2,000 in all. A paying client could use that up, until [device 4](bug-device-4-quarantine-shuts-users-out.md).
- **Rejected.** Keeping the socket open, which takes a file for each ended flow, and stops the ICMP errors that tell a server to give up.
