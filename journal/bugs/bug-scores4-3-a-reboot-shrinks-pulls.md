# scores4 3: A relay that missed the first dial is pulled for one small channel

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Relays of 120 Mbps that had rebooted minutes before read 44.4, which is 64 MiB over the pull's length.
- **Cause.** A pull's channel was opened only if the first dial worked. The pull was then cut to the first channel.
- **Fix.** The channels are opened after whichever dial works, and the pull is made. Dropping it would have let any relay skip its pulls by ignoring first dials. Funding every relay would lock credit up for two days at each dead one.
- **Siblings, by reading.** Beside a neighbour that had answered, such a relay was not dialled again at all. It now is, 6 s before the streams open. A connection that was dead and not yet known to be, as after a reboot of 0.6 s, gave `unreachable`, and a channel that the first dial had been refused was never offered again. Both now get a new connection. A relay could stall a routine pull past the epoch's end, so those are now planned a minute earlier. The dead connection, the refused channel and the earlier plan have no test of their own.
- **Tests.** `a_relay_that_misses_the_first_dial_is_pulled_in_full`, which read 29 of 120 before, and the same `_though_its_neighbour_answered`.
- **The outside script has not yet held on a quiet machine.** It said BUG in 3 of 4 runs, for 4 pulls of 32: 53.3, 58.6, 26.0 and 29.0. None read the old 44.4, and most read 105 to 120. In the one that was traced, the rate fell after 4 s and 40 MB, before the first channel's end. The machine had a load average over 100, and the last release's control failed there too, with one pull of 54.0, while this one's held. A starved relay is the likely cause, which is not proved.
- **Cost.** Such a probe starts later, by the time that a channel takes to open.
