# clients 5: A rendezvous relay's reboot breaks the invitations to a relay behind NAT

**Open.**

- **Found by** an outside test.
- **How it showed.** After a reboot of 20 s the relay had moved to another rendezvous, and its links named the old one. It is close to J72. It showed in 2 runs of 2, and the control held.
- **Fix.** None has been tried, and it has no test yet. One on virtual time hung, for a reason that was not traced.
