# Attacks on the census, after it was built

**Problem.** Only its authors had attacked [the census](census.md). Someone who wrote none of it read its code at 2ab81ff9, and tried each attack and case that the design study had listed.

**The estimator held. Every attack that worked went round it:** by voiding censuses, or by being dealt without a figure. None touches a score, a cap or a payment.

The attackers are in the commit "Keep attacks on the census and a lying witness in the history". The ring has a tenth of the capacity and of the stake, unless a row says otherwise.

## What worked

| Attack | Method | Result at 2ab81ff9 | Now |
| --- | --- | --- | --- |
| **Show much once, and then stay away.** The outage test weighs relays by their last figures, so each later census is void, and those figures stand. | The ledger's standings, 480 epochs | Beside 90 honest links, showing 32 in 9 censuses of 57 held 29% of all dealt capacity. Playing every census with its own 10 links gave 14%. For 36 epochs no census was in force. Showing 30 voided nothing. | Open: [N270](bugs/bug-n270-rented-figures-last.md) |
| **Miss the census with 60 identities of 70.** The dealer took a `dealt_bps` of 0 for a newcomer's, and newcomers' room grows once relays are half full. | The real dealer, 2,000 relays, with traffic held fixed | 19% of deals at a load of 0.1, 26% at 0.5, and 42% at 0.7. Without those identities: 17%, 14% and 14%. | Absent relays keep to 1/64. By our reading a ring still gets the room by moving, or by refusing that epoch's probes. |
| **Fill other probers in each quarter of the window.** One full quarter put a sink out. | Arithmetic on flows | Probers needed 4.5 times their share of all capacity, where the documents said 2. Against a ring with no stake, 3.1. | A sink is judged by its running total. The same arithmetic gives about 2.3. |
| **Report late.** Relays checked once, and gave up while too few probers had reported. | The ledger, with a fifth of the stake away | The census counted with no appeal, and honest relays were dealt 0.92 to 0.98 of their scores | The turnout closes before relays check |
| **Be what is scarce.** Of a pass's 4 places, 2 are for exits, and 1 can be for port 443. All of the ring is both. | The real dealer | 21% of deals if 40% of honest relays are exits, and 27% if 20% are and 30% use port 443. 25% if 5% use that port. The market's model, where every relay is an exit, has 17%. | A limit |

## The study's targets

| Case | Target | Result |
| --- | --- | --- |
| One link in 10, 70 and 300 prefixes, with the ring's stake in 4 to 1,600 bonds (the ledger's model) | 1.5; 1.65 | **Met on average:** at most 1.44, 1.55 and 1.61. Small bonds add up to 0.1. The worst of 200 censuses was 1.85. |
| Honest relays beside a tenth that signs nothing (the same) | 5th percentile 0.94 | **Met:** 0.98. With a fifth of the stake down as well, 0.90. |
| A ring that also floods the newcomers' pool (the market's Driftway, 2 seeds) | 20% of bytes | **Met** at its load of 0.1: 18.7%, against 16.8% without the flood. Higher loads are above, as deals and not bytes. |
| A ping through a relay's link (4 real relays behind `tbf` at 10 Mbps) | Median rises under 2 ms | **Missed** at 2ab81ff9: from 0.1 ms to between 2.4 and 31.5, in two censuses. **Met** at a16d66dd, whose chunks fit one packet: at most 0.2 ms, and 5.6 at the 95th percentile. |
| A launch (the same) | 90% scored in 2 epochs | All 4 had 0.90 of their links after one epoch of probing. That is too few relays to load the probers. |
| Throttlers; take and run | 1; 2% | Not tried again. [N45](bugs/bug-n45-credit-window-discount.md) is open. |

## Outages, on real programs

There were 8 relays, 9 probers, 4 witnesses and two users, with 30 s epochs. Each case met one census. `verify` accepted all 22 epochs, and no `dealt_bps` was over its score.

| In the window | Verdict | Dealt |
| --- | --- | --- |
| 2 probers are killed just before its end | It counts, and appeals fill all 48 places | Whole scores |
| Every validator is dead, for 20 s | It counts | Whole scores |
| 3 relays are cut off; 4 probers are; all probers are paused | Void, as `outage`, each time | As before |
| Probers and relays lose the ledger until the epoch ends; a power cut of all but the users | Void, as `probers_absent` | Scores are withheld for that epoch, and the old figures come back with them |
| 1 relay is paused for 2.5 s | It counts | 0 for that relay, and for 7 epochs, since the next three censuses were void |

On the shaped links, all but one of the relays' and probers' clocks were wrong by 1 s to a day, and one prober took only 40 kbps. Both censuses counted, and every relay was dealt its whole score.

## What did not work

- **Filling real sinks in turns.** On simulated TCP links, 10 probers had twice their share, and quarters lasted 1.1 s. The victims reached 82 to 99% of the bar, and the census counted. The ring's flows lagged and spilt into the next quarter.
  Quarters of 4 s should lose less, but we did not show that. So the 4.5 is a bound from arithmetic, and no measurement.
- **Voiding with the ring's own figures.** At 1.5 times a tenth it also needs 12 of 90 honest relays to fall short.
- **Only read:** a probe that claims priority in the window waits for the users' eighth like any flow. A tally cannot pass a relay's check and fail the ledger's, since both use ZIP-215.
  Early bytes, replayed tallies and a move after a census have tests, and we found no way round them.

## What is left

By our reading, a stranger's downloads from the cover site are outside the census's pacing. They may take 8 MB and a twentieth of the link, which is a quarter of a 20 Mbps relay's window. We did not try it.
