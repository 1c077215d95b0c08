# N27: When every exit has been dialled, one is used that has seen the user's address

**Open.** A two-hop client that has dialled every exit that the directory shows it uses one of them anyway, with only a warning in its log, so that exit can learn both the user's address and her destinations.

- **How it showed.** By reading, and then in a test: of two exits, the hidden one stops being an exit, and the next download leaves by the former first hop. The client's page in `docs/` called it an exception.
- **Cause.** `free_an_exit` forgets a dial in order to keep going. Its channels are new, but on a network that small the exit can guess whose they are.
  A sibling, only read: `can_spare_rendezvous` shows the address to the last exit, even a prepaid one, if every other relay is behind it.
- **Fix.** Not tried yet. Remove both, and have the client name its trouble: no exit is left that has not seen this address. Such a user then has no path until another exit joins or she turns two hops off.
  `with_two_hops_the_only_exit_is_taken_back_from_being_a_first_hop` demands the bug, and must go with it.
- **Tests.** Expected to fail: `with_two_hops_the_only_exit_carries_nothing_once_it_has_been_dialled`.
- **Cost.** None.
- **Tries at breaking it.** None yet.
