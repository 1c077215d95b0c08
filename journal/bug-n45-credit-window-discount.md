# N45: A client can run off with its credit window

**Open.** A client that pays until its credit window has widened, and then drains it and leaves, gets up to 21% off at its relay's cost.

- **Found by.** The check of the promises, row 57. The documents had admitted it.
- **How it showed.** At a relay of 50 Mbps, a client took 36.0 MB and paid for 30.4, its fee included.
- **Cause.** The relay sends first, and [its window grows](credit-window.md#how-fast-the-window-grows) with what has been paid. Only the first window is covered by the opening fee.
- **Fix.** One was built, and not kept: a window that never grows beyond the fee. It ends the discount. But what a dead connection had in flight is never paid for, and only growth gives that room back.
  A paying channel stalled after 4 connections had died with 500 kB each in flight. Without the ledger there is no new channel, so that breaks promise 5. It would also hold a channel to 1 MiB for each round trip.
  No window has both. A relay cannot tell a client whose connection was cut from one that took the bytes and says so. If it goes on serving the first through any number of cuts, it gives the second a discount.
  A client that paid first would pay for bytes that a relay or a censor had dropped. So some discount must stay.
  It need not be 21%. Growing by 1/32 alone would leave about 3%, with slower downloads on long paths and less room for dead connections in a partition. That was not run.
- **Tests.** Expected to fail: `a_client_that_widens_its_window_and_runs_has_paid_for_all_that_it_took`. `a_channel_that_keeps_paying_outlasts_many_dead_connections` passes, and fails with the window that does not grow.
- **Cost.** None.
- **Tries at breaking it.** A tester checked the attempt. It shows only that some discount stays at today's fee, and a fee that grows with the deposit is untried.
