# Telling a prober's own limit from the relay's

## The problem

An outside test found five ways in which an honest relay got a wrong score. Each time a pull had run out of channel, upload, partners or processor time, and its bytes were still divided by its length.
The rules for "this was the prober's limit" were spread over three files, and each knew one limit.

The opposite mistake is as bad. Whatever excuses a pull, a relay will try to cause, and then it keeps a score that it cannot sustain.

## The choice

A fetch gives a `Figure`. `limit.rs` has no sockets or clocks, names each figure's `Limit`, and alone turns that into a report. A limit excuses a pull only on evidence that the relay cannot make by itself.

| Limit | Evidence | What a relay needs to fake it |
| --- | --- | --- |
| Links | The team took in 4/5 of them | To send that much |
| Partners | The lead was full, and the whole team is slower than the score, without what newcomers claim | To fill the lead of a team that could not have confirmed the score. Most teams can, or the score would be lower. |
| Standing still | A late timer | Nothing that it sends |
| A partition | Silence, and no validator answers | To cut the prober from the validators |

A full team's pull is still reported for a newcomer, or if it is at the expected rate or more. It is only a floor, but without it a relay that is faster than every team would never have a score.

## Paying for a fast pull

34 s at 10 Gbps are 42.5 GB. The ledger refunds 8 channels, and the largest has 4 GiB.

| Option | Reaches | Why not |
| --- | --- | --- |
| One further channel, as before | 1.03 Gbps | |
| A channel of 8 GiB, from the 32 notes that one payment can carry | 2 Gbps a flow | It needs 32 of the largest notes, and a probe's purse takes notes once |
| Renewals | Any rate | Their fees are not refunded, and a probe's purse has nothing left to renew with |
| Up to 8 channels | 7.5 Gbps alone, 3.5 in a team of 3 | |
| **The same, and beyond that a shorter pull** | **10 Gbps, for 25 s alone or 12 s in a team** | Chosen. A bucket of 10 s then gains 1.4 or 1.9, against 1.3, but it must be 12 GB deep. A claim could bring this about at 2.5 Gbps, [until the size was cut first](bugs/bug-scores4-12-a-claim-shortens-a-pull.md). |

All but the last two were only worked out. A wallet that cannot open a channel still gives no pull, and not a short one: a relay can lock a little of a prober's credit up.

## A slow upload

Nothing excuses this now. The rule below, a *plateau*, was built and [undone](bugs/bug-scores4-10-two-relays-skip-their-pulls.md).
It dropped a pull if another scored prefix was as slow, and none was faster.

| Option | Result |
| --- | --- |
| The origin reads its socket's backlog | Not built. The relay is that socket's peer, and can drop packets so that it looks like a full uplink. |
| The best rate that the machine has lately seen | Not built. The fastest relay that a prober sees could excuse its own pulls. |
| The same, with a second prefix as witness | Built, and undone |
| Newcomers as witnesses too | Not built. At a launch where all claim too much, every pull would be dropped, and nobody ever scored. |
| Shrinking the prober's link to its plateau | Not built. One fast relay that read low could have made every prober queue its probes. |

With four probers of nine at 8 Mbps up, and two relays of 30, on real links and a crowded machine:

| | Readings under half that counted as the relay's, of 40 | Mean score |
| --- | --- | --- |
| Before | Over 10 | 16.6 and 18.7 |
| First try | 4 | 24.8 |
| With the first three wrong guesses below put right | 0 | 25.5 |

The majority is then the slowest of five fast probers, so one low reading lowers an epoch's score. Promise 4 requires that.

## Wrong guesses

- **That needing an accomplice made a plateau safe.** Two relays are cheap, and the witness's expected rate falls only by pulls, which the plateau dropped.
- **That the best try of a short probe shows what a machine can do.** Through an uplink of 8 Mbps, 5 readings of 56 were 13.7 to 25.1, and each hid the plateau for an epoch. The last try was used then.
- **That what was due could be noted with the probe.** A relay's first probes are made while it is a newcomer, so in the next epoch there was no witness, and one pull of 8.0 took a score to 8.0. It was then read from the newest roster.
- **That 4/5 of the expected rate is far enough below it.** On simulated links of 2 Mbps an honest prober read 0.77 at both relays, and took that for a plateau. It became 2/3.
- **That a relay could keep its probes from being evicted.** It cannot know a probe that came in as a user, and that is the point of coming in as one. The prober has to dial again.
