# N106: Each first hop that refuses the only exit costs a user up to 25 s

**Partly fixed.** A user with one exit, several of whose first hops refuse to reach it, can wait over a minute for a path.

- **Found by** a tester of the fix for [N73](bug-n73-first-hop-refuses-exits.md).
- **How it showed.** With three such hops of four, eight newcomers waited 1 to 130 s.
- **Cause.** All first hops shared the exit's backoff, and each waited it out before it was dialled and before each of its 3 tries.
- **Fix.** Since [N101](bug-n101-dead-end-takes-the-exits-tries.md) it waits only before it is dialled. In the same case, twelve newcomers waited 1 to 50 s.
- **What is left, and why.** A client cannot tell this from an exit that is down. Without that wait, an exit's restart would cost each of its users a fee at every first hop that she knows.
- **Tests.** N101's. Expected to fail: `with_two_hops_many_first_hops_that_refuse_the_exit_are_soon_passed_over`.
- **Cost.** N101's.
- **Tries at breaking it.** A tester's four newcomers behind refusing first hops were served in 1 to 18 s.
