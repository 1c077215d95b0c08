# N101: A first hop that refuses every exit keeps a slower one from ever being paid

**Fixed.**

- **Found by** the end-to-end test behind NAT, which still failed after [N73](bug-n73-first-hop-refuses-exits.md)'s fix: in 2 of 3 runs with its log on.
- **How it showed.** A newcomer dialled her good first hop again and again, closed it as unneeded each time, and had no path for 90 s.
- **Cause.** Punching a hole took 2 s, so that dial was overdue, and the hop that refuses got the exit's try as a last resort. The exit then backed off. When the good hop answered, no exit was available behind it, so it was not worth a fee.
- **Fix.** While no path works, a first hop that has answered does not wait for an exit whose last failure was a handshake through a first hop. Its own backoff paces it, until it has failed 3 times itself.
- **Tests.** `with_two_hops_a_first_hop_that_refuses_every_exit_gives_way_to_one_that_is_slow_to_answer`, and `behind_nat.sh`, which is unchanged and passed 12 times running.
- **Cost.** While no path works, an exit that is down is tried 3 times in 2.5 s through each new first hop. So the fees that N73 records may be spent sooner.
- **Tries at breaking it.** A tester's four newcomers behind refusing first hops were served in 1 to 18 s.
