# A path for each connection, or striping?

## The problem

The client gives each connection one path, so a download is no faster than that path. Striping every connection over several first hops to one exit would add their
speeds, and would survive a first hop's loss for free. We had [argued against it](resumption.md) without building it.

## The rival

It is the commit "simulation: stripe users' connections over three first hops with aggligator, as a rival", and "simulation: remove striping" takes it out. Each user keeps one
[`aggligator`](https://crates.io/crates/aggligator) 0.9.12 connection over three real relays, with HTTP/2 streams on top, so a new connection costs no round trip.
The first hops are real, and are paid. The exit is a stand-in that meters and encrypts nothing and never cheats, which favours striping.

    tollgate-simulation 0..16 --throttle 0.3 --carry one-hop|two-hops|striped|striped-to-fast-exit [--block]

There are eight relays of 10 Mbps, of which two give users 0.3 of that, and twelve users with 30 Mbps. With `--block`, two more relays go silent after 150 s.
Each column is 16 seeds, and about 38,000 transfers.

| | **One hop** | Two hops | Striped, to an exit like the other relays | Striped, to an exit of 1 Gbps |
| --- | ---: | ---: | ---: | ---: |
| Transfers over 200 kB: median, s | **3.6** | 5.1 | 5.1 | 2.7 |
| Their 95th percentile, s | **11.0** | 17.4 | 15.0 | 7.3 |
| Smaller transfers: median and 95th percentile, s | **0.69, 2.0** | 1.06, 3.3 | 0.73, 3.8 | 0.47, 1.9 |
| Bytes paid for each one moved, with 1 added for the stand-in | **1.01** | 2.03 | 2.03 | 2.02 |
| The two throttlers' share of the real relays' pay, % (25 is even) | **14** | 23 | 28 | 21 |
| Blocked: each seed's longest stall, median and worst, s | **4.9, 6.5** | 5.6, 6.9 | 9.5, 20.1 | 8.5, 14.9 |
| The same with no block, which includes starting | **4.6, 6.2** | 5.4, 6.9 | 6.2, 10.3 | 4.8, 6.2 |
| Blocked: transfers that failed | **25** | 0 | 0 | 0 |

## The choice

A path for each connection stays.

- With an ordinary exit, striping is 1.4 times slower than one hop, at twice the price. The exit's link is the limit, and all of a user's sites share it.
- It is 1.3 to 1.5 times faster if the exit is far larger than its first hops. But it costs twice as much, and every user would want those few exits, which is the
  concentration that [capped dealing](dealing.md) removes. Against two hops it is level at the median and better in the tail.
- It pays a throttler about its full share, since a slow link still adds something.
- As a way to resume, the library lost no stream, and neither did our own layer. Its stalls were 1.5 to 3 times as long. The 25 failures are of `hops = "one"`,
  which forbids a way round a blocked exit.

Striping is worth another look for users of two hops, if a network has large exits and small first hops.

## What we got wrong

- We had said that the library could not run in the simulation, because it draws its own randomness. It ran there unchanged.
- Its defaults suit it badly to metered links, and our first figures were unfair to it. It tests each new link with bulk data, which broke `Metering` in four seeds of four.
  It starts with a window of 8 KiB, which gave a 95th percentile of 10.0 s where 128 KiB gave 7.3. We also shortened its pings and its flush delay. We did not tune its
  timeouts for acknowledgements, which may explain its stalls.
