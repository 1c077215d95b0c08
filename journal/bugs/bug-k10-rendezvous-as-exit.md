# K10: A two-hop exit can be the rendezvous that saw the user's address

**Fixed.**

- **How it showed.** With a first hop behind NAT, the client called it through a relay, and then used that relay as its exit.
- **Cause.** Only the relay that was called counted as dialled.
- **Fix.** The log has the rendezvous's pin before the first packet leaves, and a relay with that pin counts as dialled. The pool knows each relay's rendezvous, and does not dial through an exit that is in use, prepaid or the last. A relay that is taken back as the only exit stays so when it is next a rendezvous.
- **Tests.** `with_two_hops_the_exit_is_not_the_relay_through_which_the_first_hop_was_called`, which is the first case. A network of one exit and one relay behind it has carried nothing since [N27](bug-n27-last-exit-saw-the-address.md).
- **Cost.** With two hops, a first hop behind NAT uses up an exit if its rendezvous is one, and is not used while that exit is.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
