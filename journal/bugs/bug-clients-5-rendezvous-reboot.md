# clients 5: A rendezvous relay's reboot breaks the invitations to a relay behind NAT

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After a reboot of 20 s the relay had moved to another rendezvous, and its links named the old one. It is close to J72. It showed in 2 runs of 2, and the control held.
- **Cause.** A relay that took a new rendezvous stopped trying the old one.
- **Fix.** It also stands by at its last three, whenever they are there, and keeps them in `former-ingress` for its next start.
- **Tests.** `a_contact_works_again_once_the_rendezvous_that_it_names_has_rebooted`, on the real clock. One on virtual time had hung, probably because punching needs real UDP.
- **Cost.** Up to three more idle connections, and a dial every 3 s to a former rendezvous that has gone for good.
- **Rejected.** Waiting before the move, which would leave the relay unreachable meanwhile. Moving back, which would break the invitations made in between.
