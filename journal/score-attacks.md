# Attacks on the sustained score

Someone who wrote none of [the measurement](../docs/spec/scores.md) attacked it as it stood at c5ce81c, and again after each round of fixes.
Every figure is from one run, of one of two kinds.

- **Live.** The unmodified program in network namespaces, with 4 validators and 9 probers, on links shaped by `tc` and `nft`. There was no added delay.
  Epochs were 60 to 120 s, or 410 s where the full 34 s pull mattered. Links are given as shaped, headers included, so a plain one scores 0.98.
- **Ledger.** The real `Scorer`, draw and lottery, fed made-up reports for a week of ten-minute epochs: 100 prefixes, 50 probers, links of 10 Mbps that claim 80.

Those rigs were lost. The ledger's has been written again as a test (`crates/ledger/src/measurement/attacks.rs`), and staged bursts are in the scheduler's model. The pull itself held: no shaping got more from it than its published bound. What broke was around it: who may order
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

## Left open by those fixes

This is the attacker's account. [What was done about each](#what-was-done-about-them) follows it.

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

## What was done about them

### Staged bursts: a displaced probe proves itself

Any rule that an unannounced probe can meet, a user can meet. So the choice was between making the attack dearer and announcing something.

| Option | |
| --- | --- |
| One burst an epoch for each source prefix | Not built. A user with two hops comes from any of thousands of first hops, at the price of the bytes. And a prober behind a first hop would lose its burst to that hop's users. |
| The oldest burst wins | Not built. One channel a minute then holds the link. |
| A pull shows its VRF ticket | Not built. Short probes and ordered pulls have none, and a ticket tells the relay of all that prober's other pulls. |
| **A probe that reads low shows a signed claim, and the relay asks the ledger who its committee is** | Chosen. |

| A user starts a burst every 5 s | Score over link |
| --- | ---: |
| Live, 12 Mbps, 90 s epochs, stock clients: before | 0.29 to 0.30 |
| The same, with claims | 0.94 |
| The same link with no attacker | 1.02 |

The rest is the twentieth that users keep, and the moment before the claim.

**What it tells a cheat.** A relay can now be slow to everyone until it is shown a claim. We paid that because it could already tell probes from users without fail
(`probe_detection_auc` is 1.000), and the stock scheduler's own burst rule picks them out for it. A claim comes only after a fetch has begun, so it gives no warning. If probes are ever
disguised, claims must go, and this attack comes back.

**Among claims** the newest goes first for 2 s, and then the oldest. With the newest always first, any colluder on the committee (there is one 61% of the time) could spoil a pull on sight.
With the oldest always first, a short probe that fell inside a pull would fail.

**A wrong guess** came to light on the way. We had put distant probers' low readings down to slow start. In the traces of `far-and-slow`, every relay over 38 Mbps read 28 to 33 Mbps from 240 ms away,
whatever its queue: that is a new channel's 1 MiB of credit for each round trip. Most of Driftway's relays are faster than that. A claim now widens the credit window too,
and at half size the 5th percentile went from 0.805 to 0.877, and the cost from 5.6 link-seconds to 4.0, since fewer tries are repeated.

### A fast link on call: scrutiny

The week is now a test: 20 prefixes for each tactic, links of 10 and 80 Mbps, and one prober in ten colluding. A cheat that is fast for part of the week does offer more, so scores are
also given over its mean link. Each row is the cheat's best tactic by that figure.

| Rule | The cheat | Fast in | Score over the slow link | Over the mean link |
| --- | --- | ---: | ---: | ---: |
| Before | keeps its key | 3% | 5.2 | 4.4 |
| | takes a new key when caught | 4% | 5.5 | 4.3 |
| | moves to a fresh prefix when caught | 4% | 8.0 | 6.4 |
| **Scrutiny: odds 8 times as high after a catch, halved at each pass** | keeps its key | 27% | 6.5 | **2.2** |
| | takes a new key | 44% | 7.5 | **1.9** |
| | moves to a fresh prefix | 4% | 8.0 | **6.4** |
| The same, with no ordered pulls at the highest odds | keeps its key | 31% | 6.7 | 2.1 |
| The same, with odds 16 times as high | keeps its key | 42% | 8.0 | 2.0 |
| The same, and a prefix never pulled starts at the highest odds | moves to a fresh prefix | 17% | 8.0 | 3.7 |

A cheat that is fast only for ordered pulls now scores 2.1 times its slow link, where it had 4.4 to 5.2. An honest relay's pulls went from 2.23 to 2.36 link-seconds an epoch, with a tenth of them
lies. An erratic neighbour can make them 4.8, where it could make them 3.1 by the same tactic.

The last row was not taken. It costs every honest newcomer two more pulls, 0.6 link-seconds an epoch at Driftway's churn, and the budget has no room. And whoever has 40 prefixes a week
to burn has a cheaper attack already: one slow link behind all of them.

We did not build the attacker's suggestion, a cap at the prefix's last two routine pulls. It delays every honest rise by four hours, two liars in a row would ruin a score
for as long, and a cheat still needs to be fast only a third of the time.

### Neighbours: bounded, not fixed

**Fast neighbours.** A prefix cannot be shown to have more than its probers can take in, so the only question is who goes short. Newcomers get equal shares. A relay that was there first keeps its old pulls, and
14 of its 20 Mbps in the attacker's case (a ledger test; not run live). Giving it all 20 would let whoever came first leave a newcomer nothing. `relay explain` now says when the probers' links were full.

**The prefix's bucket.** Only a pull of the whole prefix can show that a newcomer's link is its own, and the ledger cannot tell its key from the attacker's next. So the wait for two pulls times what pulls cost the neighbours
in an epoch is 68 link-seconds, whatever the rule. We left it at 4 link-seconds. In the test the wait is 12 epochs, and pay is held meanwhile.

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
