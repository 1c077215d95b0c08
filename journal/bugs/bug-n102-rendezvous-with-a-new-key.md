# N102: A rendezvous that saw a user's address becomes her exit once its TLS key has changed

**Fixed.**

- **Found by** a tester of the fix for [P8](bug-p8-forgotten-dials.md).
- **How it showed.** A two-hop user dialled a relay behind NAT. Its rendezvous rotated its secret, she lost her data folder but kept `wallet.dialled`, and her path then ended at that rendezvous.
- **Cause.** A contact named its rendezvous only by its pin, and so did the log of dials. A pin changes at each rotation and each move.
- **Fix.** A contact has its rendezvous's id, and the log holds only ids.
- **Tests.** `a_rendezvous_stays_dialled_when_it_has_a_new_address_and_tls_key`, which fails if the log goes by the pin, and the tester's case.
- **Cost.** The contact of a relay behind NAT is 32 bytes longer, and so are links that name one. The client's `relays` and `dialled`, the relay's `ingress` and the validators' saved directory have new formats.
  The id is that relay's word. One that lies could as well tell its rendezvous the address. It can also name an exit that is not its rendezvous, and so cost a user that exit, unless it is prepaid, in use or her last.
- **Tries at breaking it.** A tester ran the first case, which passed. `a_relay_that_falsely_names_an_exit_as_its_rendezvous_does_not_cost_that_exit` is expected to fail.

## J93: why the false name stays open

No fix was built. Logging whichever known relay has the named address and pin would pass that test, but a liar could then list a decoy with a true rendezvous's address, and keep that exit out of the log.
Waiting for the rendezvous to prove its id fails too, since a dial that is cut short has already shown the address. Both turn the loss of an exit into a leak.
The rendezvous's signature in the contact would be sound. It changes every contact and link, and a liar that knows the exit's contact gains as much by really standing by there.
