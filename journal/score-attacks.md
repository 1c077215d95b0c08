# Attacks on the sustained score

Someone who wrote none of [the measurement](../docs/measurement.md) attacked it as it stood at c5ce81c, and again after each round of fixes.
Every figure is from one run, of one of two kinds.

- **Live.** The unmodified program in network namespaces, with 4 validators and 9 probers, on links shaped by `tc` and `nft`. There was no added delay.
  Epochs were 60 to 120 s, or 410 s where the full 34 s pull mattered. Links are given as shaped, headers included, so a plain one scores 0.98.
- **Ledger.** The real `Scorer`, draw and lottery, fed made-up reports for a week of ten-minute epochs: 100 prefixes, 50 probers, links of 10 Mbps that claim 80.

Neither rig is in the repository. The pull itself held: no shaping got more from it than its published bound. What broke was around it: who may order
a pull, what neighbours can do to each other, and who else can earn a probe's priority.

## Fixed

| Attack | Before | After | Fix |
| --- | --- | --- | --- |
| A neighbour in the /24 answers short probes and drops its pulls (`ct reply bytes > 600000 drop`). Its failed pulls cost it nothing, and each new order pulls the whole prefix. | Ledger: 102 s of pulls an epoch, where 1.5 is normal. Live: 89 MB an epoch, against 1.6 | Ledger: 4.0 s | 027c014: one leaky bucket for each prefix |
| The same with a new key in each epoch | Ledger: 52 s | 4.0 s | The same |
| Those pulls were charged to the victim, without bound. After 12 epochs of them, it has one bad epoch. | Ledger: under half its score for 74 epochs (at most 205) | 1 epoch | The same, with a ceiling and a reserve for rises |
| A cheat uses such a neighbour to draw pullers again, until a tenth of the probers that collude hold three of its five pulls | Ledger: 1.61 times its link over the week | 1.03 | The same |
| A slow neighbour, which need not be an attacker. The pull waited for its short probe, and the wait ended the busy relay's burst. | Live: 12 Mbps with four users scored 2.3 beside 0.6 Mbps, and 10.8 alone. It was paid 35 MB, not 162 | Live: 10.8 and 11.1 | 61dedef: a stall does not end a burst. 027c014: the prober keeps fetching |
| No attacker: a plain 7 Mbps link. Its short probes read 16 Mbps, which passed for a rise. The larger probes before the pulls read 8, and were what the next ones were compared with. | Live: three pulls in every second epoch, until its bucket was full | Live: no pull after its first epoch, in three more | a5e9dd8 |
| Dead bonds in over half of a prober's prefixes make it doubt, and drop, all its failed reports. A relay could then refuse pulls for free. | Found by reading | Not run | d45da69: bonds that never answered do not count |

One fix, which the attacker had suggested, opened another hole. To stop a refuted rise from being tried again, a pull was stored with the previous epoch's short probes
if those were higher. But then a bad spell that hit only the pulls was never seen to end: in the ledger, four slow visits left a healthy relay under half its score for
26 epochs. Since ddc3119 that applies only to a pull that reports no fall, and it is 1 epoch again.

A slow neighbour still delays visits. In 60 s epochs beside one of 0.15 Mbps, one of the busy relay's first two pulls read 0.6 Mbps, and that was its score for an epoch.
The likely cause is a late visit overlapping another. It was not seen in 120 s epochs.

## Still open

**Any user can lower a relay's score.** A probe gets a busy relay's link by pausing on a new stream, and the newest such burst wins. One address started
a stock client every 5 s, which paused for 5 s and downloaded for 6. Live, a 12 Mbps relay scored 4.2, 3.0 and 3.6, and 10.7 to 10.9 under the same arrivals
without the pause. The attacker need not keep that up. In the ledger, spoiling four pulls and leaving their short probes alone, 136 s of downloading, held a relay
under half its score for 26 epochs (at most 98). Any rule that an unannounced probe can meet, a user can meet too, so this can only be made dearer. Two ways are
untried: letting a newer burst interrupt a running one for only a second, and one burst an epoch for each source prefix.

**A fast link is needed only for ordered pulls.** The roster announces them, and they outvote the secret pull that caught the cheat. In between, a slow link behind a
token bucket of 6 s passes short probes. Live, with routine pulls five times as frequent as usual, four links of 3 Mbps averaged scores of 20 to 23 over 16 epochs,
and were fast in three or four of them. In the ledger, at dc093c2:

| The link is fast | Share of epochs | First false score lasts | Score over link, for the week |
| --- | --- | --- | --- |
| In its first epoch only | 0.1% | 23 epochs | 1.17 |
| While a neighbour of its own fills the prefix's bucket | 1.2% | 73 | 1.52 |
| Whenever pulls are ordered | 1.4% | 152 | 2.8 |
| The same, with a new key when caught | 3.5% | 203 | 7.1 of the 8 claimed |

Untried: keep each prefix's last two routine pulls, and let no ordered pull outvote both.

**Fast neighbours can fill the prober's link.** With probers of 60 Mbps, a 20 Mbps relay scored 19.2 alone, and 5.5 beside six identities of 100 Mbps each. Two reruns after fixes gave 8.4 and 8.8.
The victim was as new as its neighbours. Since a5e9dd8 an established one should keep its rate, which was not run.

**A neighbour can spend the prefix's bucket.** A newcomer then waited 14 epochs for a score in the ledger, and at most 23.

## What held

| Link, live | Score over the shaped rate |
| --- | --- |
| Token bucket of 5 s, with its peak rate set to last the whole pull | 1.11 |
| Of 10 s, with peaks of 1.3, 1.35 and 1.4 times | 1.24, 1.24 and 1.20 |
| Of 60 s and 120 s, which are deeper than a pull and a published limit | 2.6 and 3.9 |
| Six identities spread over one /24, on one link of 13 Mbps | 0.94 in all |
| Honest: a policer with no queue, and a queue of 2 s | 0.97 and 0.90 |

In the ledger, one prober that always reports zero changed nothing. A tenth of them cost honest relays 4%, and a tenth that inflate gained a cheat 1%. Twenty
honest relays in one /24, each replaced weekly, cost one another 3.3 s of pulls an epoch. Killing pulls gains nothing, since a killed pull counts as zero.

Not tried: IPv6, distant probers, relays behind NAT, and switching links on sight of a pull, which is a published limit. A pull does give warning: its second channel is
attached before the pause.
