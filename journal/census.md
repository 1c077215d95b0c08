# The census

## The problem

Probes measure one IP prefix at a time. In the ledger's tests three identities on one link of 100 Mbps scored 300, and in a model ten scored 8.95 times their link ([N43](bugs/bug-n43-inflated-scores.md)).
The directory dealt by those scores, so income followed addresses. In the market's model, a ring with a tenth of the capacity, in 70 prefixes a link, took 55% of all bytes.
No rule on those reports can help, since separate links give the same ones. Only loading all identities at one moment tells.

## The first design

A flow-level model of 40,000 relays, which is not in this repository, settled the outline. Its ring has a tenth of the stake, and each link in 10 prefixes. A perfect reading is 0.955.

| Design | Ring's figure over its links | Honest 5th percentile | |
| --- | ---: | ---: | --- |
| Relays are the sinks | Holds all sinks after 8 to 12 censuses | 0 | Each gain buys more sinks |
| Probers, in 2 waves; in 16, which their present links allow | 2.8; 8.0 | | Identities take turns |
| Probers at once; plain sum | 9.5 | 0.92 | One friend signs for anything |
| The sum less its top third | 1.32 | 0.75 | |
| No place over 1/34; no tallies | 1.44 | 0.78 | Liars take bytes and deny them |
| **No place over 1/34; tallies** | **1.44** (1.58 in 70 prefixes, 1.67 in 300) | **0.915** | |

## Attacks on it, before it was built

Each row changed the design. They were found by reasoning, and most are now tests in `ledger/src/census/tests.rs` or `prober/tests/census.rs`.

| Attack on the first design | What was built |
| --- | --- |
| It was void if relays with half of the old weight were absent. But before the first census the ring has 55% of the weight, so it could stay away and void every one. | With no figures, only one census in a row can be void for an outage, and the next is held at once |
| Comparing probers' links with the sum of scores fails the same way, since the ring inflates that sum | Each prober says whether its link was full, by the bytes that really came, and stake decides |
| Places were drawn independently, so luck grew with the number of identities | Systematic sampling on one shuffled circle. With 400 equal probers there are about 8 disjoint sets of sinks. |
| `max(F(34), 3/4 F(25))` fell by a quarter when the 15th place failed | The best of `F(n) × n/34`. It gains a ring nothing more until that holds 15 places. |
| A relay asked the ledger who its sinks were. That is 200,000 reads in 30 s, and a flood on the validators, or a relay's own partition, made it absent. | The sink brings a certified ticket |
| A relay with a wrong clock missed the window, and one that trusted any sink could be started early | It starts when over 1/3 of its places have |
| In a void census nothing is reported, so every relay would appeal against every sink: 19 million signatures | The ledger shows no rates until 3/4 of the stake has reported. A relay that has shown its link anyway does not appeal. |
| When five times as many relays join in a blackout, they all share the newcomers' weight for hours | A second census in the block, once 1/4 are waiting |
| A ring feeds its luckiest identity, and the other nine get newcomers' weight | An absent relay is dealt by 0, and only one that could not have been counted by `null` |
| Paying probers for it rewards making totals up, and such a prober is a friend to every ring | No pay. The price is that nothing but the network's good makes a prober rent the rate. |
| 22 s in 12 epochs is 1.6 link-seconds an epoch, on top of about 5, and the budget is 6 | 16 s in 16 epochs. The warm-up went, since only honest relays would spend it. A bucket of 10 s gains 1.63 in place of 1.5. |
| A key stream from the nonce proves no more than the nonce repeated, since either can be made wherever TLS ends | The nonce, repeated. Checking every byte is then one comparison. |
| A period and a window in the genesis could not be added to an old one | Both follow from `epoch_ms` |
| Pacing at 7/8 left a margin of 2% for round trips and liars | Up to 15/16 while users leave room, with the sum held to the link |

Considered and not built:

- **Dealing newcomers by their scores, out of a budget** of 1/8 of all figures. No honest newcomer would wait. But a ring with spare prefixes takes the whole budget, which about doubles what it is dealt by.
- **Forgiving one absence, or a median of three.** Identities that take turns gain 2 and 1.5.
- **A margin of 8/7.** The ring loses 2%, and so does every busy relay.

## What the built rule gives

`cargo test --release -p tollgate-scoring census::model -- --nocapture` runs the real draw and estimator with 400 probers, 4 links and 200 censuses.

| Ring's stake | Prefixes | Mean | 95th percentile | Worst | Honest 1st and 5th percentiles, over the score |
| ---: | ---: | ---: | ---: | ---: | --- |
| 0 | 10 | 1.114 | 1.114 | 1.114 | 0.975, 0.990 |
| 5% | 10 | 1.281 | 1.337 | 1.395 | |
| 10% | 10 | 1.434 | 1.528 | 1.674 | 0.967, 0.983 |
| 10% | 70 | 1.503 | 1.633 | 1.803 | |
| 15% | 10 | 1.600 | 1.736 | 1.900 | |
| 20% | 10 | 1.814 | 2.095 | 2.324 | 0.883, 0.954 |

Systematic sampling has a price. All of a ring's links are lucky together, so single censuses vary however large the ring is. In 10 prefixes, over 1 in 20 passes 1.5.

## What runs showed

| Run | Result |
| --- | --- |
| Simulated links of 5 Mbps, real relays and probers, a lying tenth of the stake | Honest relays are dealt their whole scores. Two identities that skip places are dealt 1.18 to 1.20 of their link (3 seeds). |
| 24 unmodified relays behind `tc tbf`, with 9 probers and 90 s epochs | Four identities in four /16s, on one link of 20 Mbps, scored 52.4 Mbps together and were dealt 20.2. The other 20 were dealt their whole scores. |
| `small-census.toml`, full form | Score 8.84 of the link, dealt 1.04. Honest 5th percentile 0.935, for both. |
| `honest-tail.toml`, live, half of the relays behind NAT, while other work starved the host | All 24 relays fed all 48 places. The starved census was void. In each of the next two, 23 were dealt their whole scores, and one 0.88 and 0.85. |
| `many-prefixes.toml`, live, at half scale on a host that was 96% busy (a void run) | Score 6.75, dealt 0.84, probe traffic 5.8 link-seconds. **But half of the honest relays were cut to nearly nothing**: see below. |
| `honest-tail.toml` again, on a host that was 91% busy (a void run) | Two of three censuses were void. In the other, 23 of 24 were dealt their whole scores. With a census in 3 of its 5 judged epochs, probe traffic was 10.5 link-seconds; in the first run it was 6.9. |
| `many-prefixes.toml` with 25 relays, one shared link and 7 epochs, on a host that was 79% busy | Score 4.06 with 6 identities scored, dealt 1.21, and 9% of the bytes. Honest 5th percentile 0.867, for both. Probe traffic 6.1 link-seconds. |
| `many-prefixes.toml` at full size, at "tests: ask after an account that is no founder's", on 8 cores that were 74% busy | Score 6.97, dealt 0.62, and 10% of the bytes. Probe traffic 6.2 link-seconds. Honest 5th percentile 0.901 for the score, but **0.693 for `dealt_bps`**, against 0.85. The census of epoch 5 ran on a host that was 92% busy, and stood for half of the judged epochs. We blamed that, but [most of it was the census](#why-it-cut-honest-relays). |
| A devnet with 60 s epochs, and a user who fills the link | 9.83 Mbps in other epochs, and 9.37 in the census's: 0.953. The same loss for 16 s in 600 would be 0.975. |

The ledger, with 200,000 relays and 2,000 probers on 4 shared cores (`examples/census.rs`, 3 runs, no signatures checked):

| Step | Time | Bytes |
| --- | --- | --- |
| Totals | 188 to 244 ms | 70 MB |
| Every relay's read | 772 to 982 ms | 12 MB |
| Every relay's appeal, against a tenth of the stake | 305 to 356 ms | 291 MB |
| The census's part of settling its epoch, which takes 1.5 s in all | 69 to 82 ms, and up to 35 ms for the Merkle tree | 43 MB more of rows |
| The same in an epoch with none, and no figures | 10 to 13 ms | |

## Why it cut honest relays

A figure's margin of 7/6 was counted in payload, and headers used it up. A relay then overran its link, and overrunning by 4% takes 8% off the figure. These figures are from simulated links of 5 Mbps, one run each.

| Cause | Change | What that gained |
| --- | --- | --- |
| Each sink's lane is slow, so the multiplexer cut a chunk into two or three TLS records | One packet for each chunk | Paced at 4.8 Mbps to 48 sinks: from 4.51 to 4.97 |
| Users' 1/8 left nothing for a round trip, in a window of 4.5 s | They get 1/7 of the window less 2/7 s, which is still 1/8 of 16 s | From 0.965 of the score to 1.03 |
| Credit assumed that all 48 places share the link | It is divided among those that are fed | Feeding 30 places: from 0.87 of the link to 1.10 |
| A short probe's later tries ran into the window | None is planned in the 3 s before it | The worst of 6 seeds was 0.97, and the worst of 12 is 1.10 |
| Five tallies a second in short windows, each acknowledged | Two | Not measured alone |
| The relay's own estimate of its link is a maximum | It paces by 15/16 of that | Not measured alone |

The commit before "census: send each chunk in one packet, and leave room for a round trip" took turns with one that had all but the fourth change. Each ran `many-prefixes.toml` at full size, for 4 epochs of 62 s, on 14 cores that were half busy.

| | Before | After |
| --- | --- | --- |
| The first census | Void for an outage, 3 times of 3 | Counted twice. In the third run the machine lost its processors to its host, and it was void. |
| What the 4th worst relay sent, times 7/6, over its score | 0.66, 0.52, 0.63 | 1.03, 1.02, and 0.47 in that third run |

The lab called two of the old runs void too, for being behind 5% and 6% of the time.

At "prober: plan no short probe just before a census", the scenario ran at full size for 10 of its 14 epochs, on 10 cores. The ring scored 6.2 times its links, was dealt 1.10, and took about 12% of the bytes.
The honest 5th percentile was **0.888 for both `dealt_bps` and the score**, so the score misses its 0.9. In two censuses the worst honest figure was 0.95 of its score. Probe traffic was 6.2 link-seconds.

## An attack by someone who did not write it

| Attack | Result | Done |
| --- | --- | --- |
| Identities stay away from the census, and share the room that a full network keeps for newcomers | 42% of deals at 70% load, against 14% | They stay within 1/64. Fresh identities can still take that room. |
| A ring fills a few probers in each quarter of the window | In a flow model probers need 4.5 times their share. On simulated TCP it failed at 2 times. | A sink is judged on all that has come, half way and at the end. The model then gives 2.3. |
| Probers report after relays have found the turnout too low to appeal | Honest relays kept 0.92 to 0.98 | The turnout closes before relays check |
| Rent links once, and void the next censuses | 29% of dealt capacity | [N270](bugs/bug-n270-rented-figures-last.md), open |
| All of the ring's relays are exits on port 443 | 21 to 27% of deals where those are scarce | Nothing |
| Stake in 400 small bonds | 1.43 and 1.55 times the link, in 10 and 70 prefixes | It holds |

## The attacks that are left, with their prices

Prices assume $0.09 a GB for a cloud's outbound bytes.

| Attack | What it gains | What it costs |
| --- | --- | --- |
| **A fast link on call** | It is dealt by the fast link, and then keeps only the users whom its slow link satisfies. It is paid only for bytes that they sign for. | The link must be ready for every secret probe too. A false 1 Gbps takes 18 GB a day in censuses and about 100 GB in probes: about $11. One that is fast only for whole epochs scores at most 2.2 times its mean link. |
| **Rented machines in front of a slow link** | Each makes its own census bytes, so the census does not see the link behind them | A machine with the rate in each IP prefix, and the 18 GB a day. Tunnels and spare addresses no longer do. |
| **Favouring probes and sinks** | It is scored and dealt by its real link, and no more, while it gives users less | The bytes that it does not deliver are not paid, and clients leave it |
| **A token bucket** `b` seconds deep | Up to `1 + b/16` times the figure | Such a link. Each identity is still held to its score. |
| **New identities** after each census | A share of the newcomers' weight, and a second census in each block | A bond for each |
| **Voiding every census**, by silence or by filling probers' links | Dealing by scores, after 48 epochs | Over 1/4 of the probers' stake, or a flood on that many at each window. A tenth of the stake and of the relays' capacity suffices, unless probers have twice their share of all scores. |

## Wrong guesses

- **That the roster's expected rate was enough to pace by.** A figure lasts 16 epochs, and a young score rises. In the simulation a relay on 5 Mbps showed 3.7. So a relay now sends up to half as much again, if it has seen its link carry that.
  In the starved live run, scores still outgrew their figures by up to 1.8 times. So that also brings on a second census, when it happens to 1/4 of the relays. A single relay still waits.
- **That the relay's defence against an overrun link would do no harm.** It holds sockets back, and three identities on one link together showed 0.46, 0.76 and 0.52 of it. With no hold during a census they show 0.72 to 0.74.
- **That after two outages in a row the third census should count.** In the void run above, a different quarter of the relays sent one chunk to each sink in each census, probably for lack of a processor.
  A spoilt census then counted, and the next two, which would have raised its victims, were void because its winners fell short. Now an outage voids any number while figures stand, and a census that shows more in all is never one.
  A network's first figures can still come from a spoilt census, since a ring looks the same.
- **That appeals could be admitted like reports.** A validator could have replayed a relay's appeal to use up its quota for claims. A report that would change nothing is now stale.
