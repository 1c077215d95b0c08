# N45: A client can run off with its credit window

**Open.** A client that pays until its credit window has widened, and then drains it and leaves, gets up to 21% off at its relay's cost.

- **Found by.** The check of the promises, row 57. The documents had admitted it.
- **How it showed.** At a relay of 50 Mbps, a client took 36.0 MB and paid for 30.4, its fee included.
- **Cause.** The relay sends first, and [its window grows](../credit-window.md#how-fast-the-window-grows) with what has been paid. Only the first window is covered by the opening fee.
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

## A second attempt: 2%, at a cost of 1%

The aim was a discount of 2%, at no more than 1% to an honest user on a bad link, with promises 2 and 5 unchanged. No rule below meets it, so the window is as it was.

**A window of `fee + paid / 50`,** with larger opening fees. These are the real payer and meter on virtual time, with no carrier, at a relay of 50 Mbps.
The discount is the best of 7 moments to run, from 1 MB to 1 GB. The far link is 50 Mbps at 300 ms, with no slow start. The cuts lose up to 2 MB each from a channel of 64 MiB, with no new channel to be had.
The driver is not the one used above, so compare rows only within a table.

| Rule | Discount | Round trips for 5 and 60 MB | Seconds on the far link | Deposit spent, with a cut every 7, 10, 15 and 20 round trips | Extra price of 64 MiB |
| --- | ---: | --- | --- | --- | ---: |
| **As now** | 18.7% | 6, 19 | 1.64, 10.65 | 18%, 91%, 97%, all | 0 |
| Fee of 1 MiB | 2.0% | 6, 47 | 1.68, 14.06 | 9%, 15%, 25%, 37% | 0 |
| 2 MiB | 2.0% | 3, 28 | 0.86, 9.68 | 19%, 31%, 55%, 87% | 1.5% |
| 4 MiB | 2.0% | 2, 16 | 0.80, 9.60 | 60%, 94%, 97%, all | 4.6% |
| 8 MiB | 1.9% | 1, 9 | 0.80, 9.60 | 97%, 98%, all, all | 10.8% |

Today's fee makes the long download 32% slower and breaks promise 5. A fee of 4 MiB is no worse than today in any column but the last. It costs under 1% only on a channel that carries 300 MiB, and nearly quadruples the price of one that carries little.
By arithmetic it also holds a new channel to about 90 Mbps at 300 ms, and a large channel still stalls if cuts keep losing over 2%.

**A pledge that is burned** (reasoned, not built). The client signs a ceiling above its total, and the ledger burns the debt under it. Running then gains nothing, but a user whose cuts lose a tenth of her bytes pays for that tenth, which never arrived.

The limit is general while the relay sends bytes that are usable on arrival. If an honest link loses a share `r` and its user pays at most 1% for that, a cheat who imitates her gets `r - 1%` off. Both targets hold only for `r` up to 3%.

**What is left to try: bytes that are useless until paid for.** Beyond `fee + paid / 50`, the relay encrypts each chunk under a key of its own, and sends the key once a receipt covers the chunk.
Today's window still bounds what is in flight, so promise 5 is untouched, and the client signs only for what arrived. One who runs holds ciphertext, and so gets 2% off what it can use, though the relay still loses the bandwidth.
It should cost a long download one round trip. It needs a second cipher pass and a change to the wire, and the client would sign before the application has seen the bytes, which lets [junk](bug-n44-junk-and-dropped-uploads.md) earn up to a window. Uploads need a rule of their own.

## A third look, on the new session

Neither idea was built. Both are reasoning from the code.

**Locked bytes cost an honest user more than we thought.** Lost debt is never forgiven, so one cut or cancelled download fills the unlocked part, `fee + paid / 50`. Until that has grown again, which takes 50 times the loss,
every answer waits a round trip for its key, a call's packets too. Locking only long streams does not help, since a cheat would use short ones. So it charges most on just the bad links that the target protects, and the relay still loses the bytes.

**Today's growth only while the relay is cut off from the ledger,** and 2% otherwise. Promise 5 is about partitions, and with the ledger up a worn window costs only a new channel. But the relay that counts may not be the one that is cut off:
a two-hop user whose first hop has lost the ledger can open nothing, while her exit sees no partition. The promise would have to be narrowed.
