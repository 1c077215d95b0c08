# Honest relays that lost pay, or seemed to get it late

[The check of df48fde](promise-check.md#vouching-under-faults) left these unexplained. Two were faults in the program, and one is a stated limit. We also closed two gaps that reading had found.

We ran `surge` in the full form at 0.2 to 0.5 of its size, with epochs of 24 to 40 s, no newcomers, the flood and the liar from epoch 1, and a validator paused within a second of every epoch's end.
The machine was overloaded, so the waits mean nothing. The relays logged when each claim left, whom it went to, and the epoch that it counted in.

## A fast relay with no score

It was the prober's timetable. A relay as fast as its prober needs the whole link for 1.5 s. The probes before it are scattered at secret times, so a link that was under half booked was never wholly free, and the relay was left out.
With no score its pay is held, and those that earn least are booked last, which can keep it out.

| Option | Verdict |
| --- | --- |
| Book the widest probes first | Does nothing where pulls cover the epoch, and lets a fast bond go before those that earn. Not built. |
| Book it anyway, and let it wait for its room | It would wait up to 35 s behind a pull, with every other probe behind it. Not built. |
| **Narrow it to the most room that there is, if that is a third of the link** | Chosen. It changes only what used to be left out. |

A relay of 1 Gbps that is booked last, in 10 draws of `a_relay_as_fast_as_its_probers_keeps_its_quorum_though_it_is_booked_last`:

| Probers | Draws with no majority, before | Now | The least that a majority expects of it |
| --- | ---: | ---: | ---: |
| `surge`'s, with 60 s epochs | 10 | 0 | 763 Mbps |
| Driftway's, of 300 and 1,000 Mbps | 0 | 0 | 1,000 Mbps |
| The same, with pulls ordered of every other relay | 10 | 0 | 148 Mbps |

In the lab, with one run each of 21 epochs, that relay had no score in 9 epochs before and in 3 after. Over half of the network had none in those 3, since the pauses cost probers their channels.
The lab's probe reads the whole link whatever room it has. We have not run a narrowed probe on real links, where it competes for a moment with the probes beside it.

### A floor is not a fall

A review found that the ledger took narrowed probes for a fall. When a majority read 400 Mbps of a 1 Gbps relay, it ordered three pulls, which confirmed 1 Gbps, and then ordered three more. That spent an honest prefix's budget, and the time of probers that were already short.

| Option | Verdict |
| --- | --- |
| Leave floors out, and take the majority of the rest | Among 8 floors, one liar would order the pulls. Not built. |
| No check if a majority gave floors | Four slow probers and one colluder would hide a fall that four others measured. Not built. |
| **As before, but a third of the committee must have measured the fall** | Chosen. Two liars cannot order pulls, and hiding a fall takes 7 of 9. |

Floors still hold the score down. What is left: a relay that has slowed, but whose bursts still fill the room of 7 probers, waits for a routine pull, 24 epochs on average.
So does any relay whose bursts hold up its short probes.

## Payouts that were not late

We guessed at the third hedge, which leaves after the cutoff, and then at a batch that the paused validator had sent to only one peer. It was neither.
In three runs 44 honest payouts read an epoch late. **For all 44, the claim sent at the epoch's end had been saved in that epoch.**

The fault was in how a relay dates its unsaved receipts. It noted where the next epoch began only beside the one claim that was on its way. When an answer took over 3 s, the next sweep sent the channel again and overwrote that note.
The new epoch's bytes then kept the old epoch's date, and so the payout did not seem to cover it. No pay was delayed. The relay now keeps each channel's total as of each epoch's start, and a property test holds the date to the oldest unsaved byte's.

In one run with that change, none read late in 18 of 19 busy epochs. In the other the load generator stalled for about 2 s, and 38 did. Those that we traced had given up on their claims after 6 s, and sent them again.
A relay cannot tell whether such a claim was logged in time, so it still counts as late.

We did not repeat live `stampede`, where one relay of 5 Mbps waited 82 s. Its answers are slow, so it may have been this fault. Or its claim really missed the grace, which [a full link allows](relay-sessions.md#from-receipts-to-pay).

## The checker's lost receipts

Two of the three runs also reported over 10 lost receipts each. A channel is forgotten 6 or 7 epochs after it closes, and the checker counts those from the first acknowledgement that it heard.
In a fourth run we printed all 12 such channels. Each was a flooding relay's, whose claims waited in the slow queue for longer than it waited for answers. It had first asked to close the channel in epochs 12 to 14, first heard an answer in 16 to 19, and the channel was gone in 22.
So the checker is wrong there, and no receipt was lost.

**A first correction was rejected.** It counted from the first request to close, and dated that by acknowledgements alone. An independent reader agreed that the old rule was wrong, but found two losses that the old rule caught and the new one missed:

- A request to close in epoch 2 never arrives. A read in 9 shows the channel open, a new receipt is acknowledged in 10, and the channel is gone in 11.
- No answer is lost, but nobody has an acknowledgement after epoch 1. A receipt and a close are acknowledged in 8, and the channel is gone in 9.

The checker now dates the earliest possible closing by the latest of three things:

1. The relay's first request to close, or the signing of the whole deposit if that was earlier.
2. The first signing of the highest total that was acknowledged or read.
3. The last honest read that shows the channel open, or below that total.

Times become epochs by checkpoints as well as acknowledgements, and a claim may count in an epoch that is in its grace. The channel must then last until the sixth epoch after has settled, or its claim window ends. One that nobody had cause to close keeps the old rule.
`cargo test -p tollgate-checker --test lost_answers` has both cases, and gives the exact epoch in which each channel may go.

For a channel that closes long after its first acknowledgement, this is stricter than the old rule. The record does not pair requests with answers, so a slow answer is excused as a lost one is.
**A second version was rejected too,** for three more losses that it excused: a total that only a read showed, a whole deposit that was signed and never saved, and two settlements within a second. A third ignored single validators' reads, refusals, and answers that overtake each other, and a fourth took a signed deposit for a cause though a read showed less. A fifth dated signings only to within 10 s, and its reader accepted it once they were exact. Each case is now a test.
We had expected a change of five lines. Every version looked as strict as the old rule to whoever wrote it.
The reader also found two false alarms that the old rule has as well, and we left them: a first acknowledgement in the last six epochs of the claim window, and a read that is given a stale epoch when `/v1/status` fails or the validator is behind. The stricter rule meets the second more often.
We have not repeated the `surge` runs with it.

## A megabyte that was never saved

In the experiment with no quorum, it was not the wiped disks: clients show their newest receipt when they connect, and that restored all of it. We repeated it and read the channels after each fault.
The relays were killed just as the two-hop client's download ended, within the second before its first hop would have synced. The client then used another first hop. When we made it go back, the missing 0.6 MB was saved.

That is [the stated limit](relay-sessions.md#from-receipts-to-pay): a crash leaves 1 s of receipts to their clients' return. The cure would be a sync before each grant of credit, and we left it.

## Relays that stall every pull

A pull that got nothing was free, so that a stranger could not spend a prefix's budget by registering under its tag. But a newcomer that answered short probes and stalled pulls was then pulled in every epoch.

Charging only when the puller's own short probe worked would not do, since the pullers' times are public. Nor would charging only in an epoch in which the relay answers, since it can answer in the others.
So the ledger remembers the prefix in which a relay last answered, and charges that prefix for its empty pulls there. A newcomer that moves orders none until it has answered in its new prefix.

| In 240 epochs, the relay answers | Pulls before | Now, at most |
| --- | ---: | ---: |
| Every short probe, or all but the pullers' | 720 | 38 |
| Only in epochs with no pulls, in one prefix or moving between two | 360 | 38 |

## A validator that vouches falsely

Only a test with one hand-made batch covered [vouching](flood-cost.md#second-attempt-carry-less-twice-and-check-less) by liars. The lab's liar can now vouch for every batch on sight, several times over.

    tollgate-lab run scenarios/false-voucher.toml --form full --out /tmp/false-voucher

It vouched for 48 batches with forged receipts, and none was saved. With validators altered to take one member's word, the ledger stopped settling epochs. One run each.
The run is too small for the log to be busy, so it does not test the wait for a batch's checkers.

## Being barred, to dodge pulls

Found by reading. A relay that leaves probe channels open is barred for an epoch, and that counted as not answering, so no pull was ordered in the next. By being barred in every other epoch it could keep the score of a fast link
on a slow one, until routine pulls found it. It gave up half its cap for that, so it gained only by inflating more than twice. Now a barred epoch changes nothing that orders a pull, and orders none itself.
