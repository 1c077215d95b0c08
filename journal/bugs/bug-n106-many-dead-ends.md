# N106: Each first hop that refuses the only exit costs a user up to 25 s

**Fixed.**

- **Found by** a tester of the fix for [N73](bug-n73-first-hop-refuses-exits.md).
- **How it showed.** With three such hops of four, eight newcomers waited 1 to 130 s.
- **Cause.** All first hops shared the exit's backoff, and each waited it out before it was dialled and before each of its 3 tries.
- **Fix.** Since [N101](bug-n101-dead-end-takes-the-exits-tries.md) it waits only before it is dialled. In the same case, twelve newcomers waited 1 to 50 s.
  That wait was up to 20 s, where an exit that is prepaid has 2 s. While a user waits, a first hop that has not been tried now gets the shorter wait too.
- **Tests.** N101's, and `with_two_hops_many_first_hops_that_refuse_the_exit_are_soon_passed_over`.
- **Cost.** A client cannot tell this from an exit that is down. So a newcomer who waits for such an exit pays an opening fee at each first hop that she knows within a minute or two, as its other users already did.
- **Tries at breaking it.** A tester's four newcomers behind refusing first hops were served in 1 to 18 s, under the first fix.
  A tester's twelve newcomers, behind 3 of 4 or 6 of 7 refusing first hops, were served within 9 s.
