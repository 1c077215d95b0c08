# draws 4: A first hop is paid for 2 MB that a lagging stripe keeps from being read

**Fixed,** if the cause is as inferred.

- **Found by** seed 541721 of the simulation, the only failure among 5,000 fresh ones.
- **How it showed.** A two-hop user signed for 12.47 MB and moved 5.06, where 12.25 were allowed.
- **Cause,** from the packets' sizes. One first hop brought 3.3 MB of her last download, while the other passed 7 kB/s. Her application had read 0.8 MB when she left. A stripe's packets were sent again only if it stalled, and one that trickles never does.
- **Fix.** Another stripe takes over the bulk of one that has held a packet for 3 s, and for 8 of the other's round trips.
- **Tests.** `a_stripe_that_trickles_does_not_hold_up_what_another_has_brought`. The seed has been drawn anew, so it shows nothing now.
- **Cost.** Both first hops may be paid for the slow one's window.
- **Wrong guess.** That false stalls had sent bytes twice. A limit on that was written and dropped: spare lanes never take bulk, and nearly all the bytes had come by one lane.
