# N199: An evicted founder says that it is healthy

**Fixed.**

- **Found by** a tester, who saw it once.
- **How it showed.** An evicted founder that kept running answered `/health` with 200, and `/v1/supply` with nothing in 4 s. In a test cluster, each read was refused after 10 s.
- **Cause.** Network files name a founder, so it still gets blocks, and is neither behind nor stalled. But its peers take no batch from it, so no read gets through the log. Refusing those reads is right.
- **Fix.** `/health` is 503 at a validator that is neither a member nor a nominee, and says why.
- **Tests.** One more assertion in `relays_are_told_of_no_nominee_and_an_evicted_founder_is_shut_out`. With real programs, the evicted founder of five gave that 503, and the other four 200.
- **Cost.** None. Its reads still take 10 s to be refused.
- **Tries at breaking it.** Nobody else has tried.
  A tester polled `/health` every 20 ms through a join, a restart and a wipe. It said "no longer a validator" only once a founder had left.
