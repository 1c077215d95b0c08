# When an epoch settles, and what happens to a backlog

## The problems

1. Pay is capped at score times length. After a partition, several epochs of traffic arrive at once and look
   like cheating.
2. A grace must be short (payouts are due in 5 s), must wait for a backlog, and must not be in one
   proposer's hands.
3. A probe's bytes are netted out only in the epoch of its report.

## An outage

This section and the next tell of the first rule. [It has since been tightened](catch-up.md).

| Option | What goes wrong |
| --- | --- |
| Settle the missed epochs in a burst | Every deadline passes with no chance to claim: refunds overtake receipts |
| End the stretched epoch at the first block after healing | Its seats' reports are still queued behind their retries, so its score is withheld. The one epoch that is long enough to cover the backlog then gives no cap at all |
| End it where it was due, and stretch the next | The first is withheld for the same reason, and an epoch of traffic has no cap |
| **Keep the same epoch open for half an epoch more** | Settlement comes half an epoch after healing instead of at once |

The second was the obvious reading of "an outage stretches one epoch". With the fourth, five epochs of traffic at
full speed are paid in one row (`a_partitions_whole_backlog_is_paid_at_once_when_the_queued_reports_arrive`).

The score can still be withheld, if the seats were down too. We considered giving that epoch the cap of the next
score, but that pays beyond the published caps, which anyone may add up. Instead held pay is a queue: the oldest is
paid first, so a relay that is always full is late by a fixed amount and never reaches the horizon. A single
balance with one age, the first sketch, would have burned it.

A lot for each epoch would be 1,008 lots for each relay that is over its cap, 645 MB if all 40,000 were. Lots are
grouped in eighths of the horizon, and burn when their youngest byte is due.

Pausing the horizon while a score is withheld has a hole: a relay that leaves is never scored again, and its row
would be in every epoch for ever. Its clock runs once its stake is gone.

## An outage in a grace

An outage that began just after an epoch's end settled that epoch at once, and gave the next a whole epoch more, since it had no
committees yet. So the backlog waited over an epoch: 1.13 and 1.57 in `siege`, once the lab counted it rightly.

| Option | What goes wrong |
| --- | --- |
| Give the next epoch only half | It is drawn a grace later, and must be measured in the rest: about six seconds of a 20 s epoch. If its score is withheld, the whole outage has no cap |
| Settle at once, with the outage added to the ended epoch | Relays that take a few seconds to reconnect miss the grace, and wait an epoch |
| **Move the ended epoch's end to half an epoch after healing** | Its payout waits that long, as in any other outage |

The ended epoch already has its committees and its reports, so its cap is the surest. Relays needed no change: they work an epoch's end
out from the next one's. A short outage moves nothing, or a 30 s hiccup would hold a ten-minute epoch's pay for five minutes.
`siege` then gave 0.95 and 0.90.

Our first version gave the grace three stretches of its own, and a network that stumbles at every block settled four epochs where
its test asks for five. They now count against the epoch.

Two smaller causes came out with it. A relay whose other validators had all said "not yet" waited 30 s for a silent one, and now
asks the others again each second. And after a halt too short to be an outage, what was carried meanwhile missed the epoch that was
still open. A relay that finds the ledger down while it waits for a payout now claims all that it has.

## The grace

| Rule | One liar can |
| --- | --- |
| Settle at the first block that says "no backlog" | cut the grace short, and keep a relay out |
| Wait until nobody says "backlog" | make every payout wait 25 s, for nothing |
| Wait for f+1 distinct proposers to say "none" | do neither. But one honest validator's real backlog is cut off by the other three |
| **The same, and start again after a "backlog" block that shows 256 new receipts** | stretch it only by doing real work in every block |

The ledger cannot tell the honest validator of the third row from a liar, except by what its blocks hold. On a
busy network a liar always has 256 receipts to hand, so there it *can* stretch every grace to 25 s. We accept
that: it delays, and loses nothing.

A dead leader leaves a gap in every round of turns. Restarting the grace after each gap would run it to its
bound, so it restarts once.

## The roster is frozen after the grace

Freezing it at the epoch's start gives seats two more seconds. But a probe in those seconds could be claimed at
once, would count in the *previous* epoch, and its report would find nothing to net: a relay could farm the first
turns. Carrying a debt between epochs would fix that, and break the rule that a row's probe bytes are part of its
signed bytes. With no draw before settlement, there is no such probe.

## What the tests found

- An opening that shared its first note with an earlier one, and had different notes of the same worth behind
  it, was answered as a repeat. No money moved, but a cloned wallet would have written off notes that it still
  had. The first fix asked that all its notes be spent. The promise checker then caught that too, with rolled-back
  wallets: the other notes had been spent, on something else. A spend of several notes now leaves its own fingerprint.
- The random walk against the model (64 walks of up to 200 steps a run, with a restored twin alongside) has found
  nothing so far.
- Review, not a test, found that two minimum stakes bought a third of a four-validator network at the next
  settlement. Newcomers now need the sitting median, one an epoch.
