# N27: When every exit has been dialled, one is used that has seen the user's address

**Fixed.**

- **How it showed.** By reading, and then in a test: of two exits, the hidden one stopped being an exit, and the next download left by the former first hop.
- **Cause.** `free_an_exit` forgot a dial in order to keep going, and `can_spare_rendezvous` showed the address to the last exit if every other relay was behind it.
- **Fix.** Both are gone, and nothing takes a dial out of the log. The client's trouble is then `no private exit`, and it goes on looking for one.
  It also keeps out of that corner. One check, `may_dial`, refuses a dial that the last undialled exit would see. A redial goes through it and through the log, since a first hop can take the exit as its new rendezvous.
  A greeting counts rendezvous relays, and asks an invitation's only exit 15 s later than it did.
- **Tests.** `with_two_hops_the_only_exit_carries_nothing_once_it_has_been_dialled`, which is the first case; `…_a_relay_behind_the_only_exit_is_not_dialled`; `…_a_first_hop_that_moves_behind_the_exit_is_not_dialled_again`;
  and with real relays, `a_network_of_one_exit_and_one_relay_behind_it_carries_nothing_and_the_client_says_why`. In the simulation, a dial of the last exit is a violation.
- **Tests that needed the bug.** `…_the_only_exit_is_taken_back_from_being_a_first_hop` is gone, and `…_still_gives_two_hops` is the last one above. In `behind_nat.sh` the exit was the rendezvous, which is now a third relay.
  The newcomer of `user.rs` has two hops from her first start, since with one she could dial all six relays.
- **Cost.** Availability on small networks. A user who has dialled every exit, even before she chose two hops, has no path until another joins. The outside check `unbroken.py` does just that, so its user must now begin with two hops.
  A newcomer who can reach only her invitation's one exit waits 15 s longer, and that exit is then lost to her.
- **Tries at breaking it.** A tester ran 145 kills, blocks and damaged folders, and the site saw no exit that had been dialled. A rendezvous with a new key, and a command's dial beside a running client, did get through; each has its own entry.
