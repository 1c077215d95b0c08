# links 2: A relay behind NAT redials a resting rendezvous every 2 s

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A paused rendezvous took 40 connections in 90 s from one relay that had moved on, which is 4.4 GB of its quota a month. No release had this.
- **Cause.** Former rendezvous are now kept, and all failures had the same pause of at most 3 s. One that rests accepts the relay and then hangs up, so that looked like success.
- **Fix.** After a refusal, or a stay of under 5 s, the pause doubles up to 10 minutes. A rendezvous that cannot be reached costs only a SYN, and is tried as often as before.
- **Tests.** `a_rendezvous_that_rests_is_seldom_dialled_and_one_that_is_down_is_soon_found_again`.
- **Cost.** After a long rest, old contacts through that rendezvous take up to 10 minutes to work again.
- **Rejected, and wrong guesses.** One long pause for every failure would keep users out for minutes after a partition.
