# N73: A first hop that refuses every next hop keeps a two-hop user from trying another

**Fixed.**

- **Found by** the end-to-end test behind NAT, once [N27](bug-n27-last-exit-saw-the-address.md)'s fix had given it a third relay.
- **How it showed.** A newcomer's first hop could not reach the only exit. She asked it 8 times in 90 s, and got no path, though her other first hop could.
- **Cause.** An exit backs off when an attempt through any first hop fails. Whenever that ended, the open first hop had the next try. It also counted as about to take the exit, so no other was worth a fee.
- **Fix.** While no path works, a first hop whose exits have failed 3 times is only a last resort, and keeps no exit for itself.
- **Tests.** `with_two_hops_a_first_hop_that_refuses_every_exit_gives_way_to_another`, and `behind_nat.sh`, which is the first case.
- **Cost.** A user all of whose exits are down may pay the opening fee at each first hop that she knows. If only exits are left to dial, she may make first hops of those that are not prepaid, but never of the last.
- **Tries at breaking it.** The test behind NAT still failed when the other first hop was slow to answer: [N101](bug-n101-dead-end-takes-the-exits-tries.md).
  A tester ran first hops that drop and that reset. All 12 users were served, three of them only after 61 to 130 s.
