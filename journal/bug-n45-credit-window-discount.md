# N45: A client can run off with its credit window

**Open.** A client that pays until its credit window has widened, and then drains it and leaves, gets up to 21% off at its relay's cost.

- **Found by.** The check of the promises, row 57. The documents had admitted it.
- **How it showed.** At a relay of 50 Mbps, a client took 36.0 MB and paid for 30.4, its fee included.
- **Cause.** The relay sends first, and [its window grows](credit-window.md#how-fast-the-window-grows) with what has been paid. Only the first window is covered by the opening fee.
- **Fix.** One was built, and not kept: a window that never grows beyond the fee. It ends the discount. But what a dead connection had in flight is never paid for, and only growth gives that room back.
  A paying channel stalled after 4 connections had died with 500 kB each in flight. Without the ledger there is no new channel, so that breaks promise 5. It would also hold a channel to 1 MiB for each round trip.
  No window has both. A relay cannot tell a client whose connection was cut from one that took the bytes and says so. If it goes on serving the first through any number of cuts, it gives the second a discount.
  A client that paid first would pay for bytes that a relay or a censor had dropped. So some discount must stay.
  Slower growth was then tried, with the real payer and meter, at a relay of 50 Mbps. A channel of 64 MiB had its connection cut at intervals, with up to 2 MB in flight and no new channel to be had:

  | Growth besides the 1/32 | Discount | Round trips for 60 MB | Deposit spent before it stalls, with a cut every 7, 10, 15 and 20 round trips |
  | --- | ---: | ---: | --- |
  | **1/4, as now** | 17.4% | 19 | 36%, all, all, all |
  | 1/8 | 10.8% | 26 | 12%, 29%, all, all |
  | 1/16 | 7.1% | 34 | 12%, 18%, 38%, all |
  | 1/32 | 5.0% | 40 | 12%, 18%, 31%, 46% |
  | None | 2.8% | 41 | 12%, 18%, 31%, 46% |

  Each breaks promise 5 where today's rule keeps it, so none was kept. Cuts that come still more often stall today's too.
  A fee that grows with the window was only worked out. It must be paid before anyone knows who will run, so honest users would pay up to 9/32 more. One who runs would still get as much off *their* price, and the relay would lose the same bytes. If the fee went to the relay, the client would be paying first.
- **Tests.** Expected to fail: `a_client_that_widens_its_window_and_runs_has_paid_for_all_that_it_took`. `a_channel_that_keeps_paying_outlasts_many_dead_connections` passes, and fails with the window that does not grow.
- **Cost.** None.
- **Tries at breaking it.** A tester checked the attempt. It shows only that some discount stays at today's fee, which led to the table.
