# N47: A backlog can wait over an epoch when more outages follow

**Open.** With epochs of 20 s, after three or more outages in a row, an earlier outage's backlog can be paid over an epoch late; nothing is lost.

- **Found by** the check of the promises, as the exception in row 44 of [the list](promise-list.md).
- **How it showed.** In the sweep of the ledger's clock, the worst of three outages waits 1.10 epochs of 20 s, counting only time in which the ledger runs. With epochs of ten minutes the worst is 0.80.
  The lab [once read 2.15](../final-check.md), after every validator lost its power and its clock. That was never traced, and has not been run again.
- **Cause.** Relays need 4.5 s to return. If the next outage comes sooner, the ledger must either postpone the epoch again, which delays the backlog that it has, or settle it, which leaves the other for the next epoch. It takes the lesser wait, and both can be over an epoch.
- **Fix.** None found. Four other rules for postponing were tried in a model of the clock, on 1,500 random series of three outages and as many of four: always; whenever the first backlog still fits an epoch; only when the next epoch is too far off; and counting the wait of relays that had no time to return.
  The worst of three stayed at 1.09 or more, and of four at 1.26 or more, against 1.09 and 1.38 now. [Others were tried before](../catch-up.md#the-options).
  A second attempt went for the cause. The next epoch is far off because it starts at the postponed end, so an outage that postpones nothing gave those hours back to it. And that epoch was made to remember the backlog that it had inherited. In 40,000 random series of each length:

  | Rule | The test's case | Three outages: worst, and share over 1 | Four |
  | --- | ---: | --- | --- |
  | As now | 1.10 | 1.23, 1.1% | 1.43, 5.1% |
  | Hours given back | 0.64 | 1.16, 1.0% | 1.37, 4.4% |
  | And the backlog remembered | 0.58 | 1.16, 1.0% | 1.25, 2.5% |

  Neither was kept. The first passes the test and mends next to nothing else, and the second leaves some epochs no time to be measured. Fourteen more mixtures did no better than 1.16 for three.
  No rule can keep the promise for any number of outages: five runs of 4.4 s are over an epoch of 20 s, and relays have returned in none. With epochs of ten minutes the worst of up to eight outages was 0.95.
  [The shorter grace](../quorum-grace.md) took the sweep's worst of three from 1.10 to 1.06, and left the cause as it was.
- **Tests.** Expected to fail: `a_backlog_is_paid_within_an_epoch_though_more_outages_follow`. `the_last_of_several_outages_is_paid_within_an_epoch_of_its_end` passes.
- **Cost.** None.
- **Tries at breaking it.** None yet.
