# Audits that are users' sessions

The third design against `favor_probes`. It was built in 624ab24 to 34f6ee0, attacked in 9945a42 to b4cb65f, and
removed in 5affd24. It beat the attacker that we had, and lost to the one that it invited.

## The problem

A relay that slows everyone but suspected probes scores three times what it offers. The first two designs
([probing.md](probing.md)) disguised a visit of a few seconds. But most bytes belong to heavy channels that last for
many epochs, so the relay need only slow those. An audit has to be one of them.

## What we built

Three seats lived at each relay as *residents*.

- The draw filled each post for 4 to 28 epochs. A resident came up to two and a half epochs later, from an address
  that no turn had used, opened the usual channel and topped it up by the client's own rule. It fetched and sent
  objects of random size at random times, up to six at once, hung up and came back. Those habits were configuration.
- Its appetite was 1.9 s of the link an epoch on average. To pay for three, turns went from 700 ms to 450.
- It reported only a pace: all its bytes over all its waiting. Its channels were named when it left, and the relay then
  gave back what they had earned ([probe-money.md](probe-money.md)). Until then they looked like a user's in the log too.
- A link that wastes no time gives one user what the others leave. So the ledger added the relay's load to the pace.
  If most residents' sums were far below the turns' figure, that was the score. While two of three said so there were
  five posts, to outvote a pair of liars.

The lab gave each seat `users / probers` addresses, each next door to a user and with that user's round trip, and told
it the habits of the heaviest class. That is generous: a real operator would need about six lines in users' own
countries for each relay in its share of the stake. Attackers had labels for their own seats' residents, and for others'
once they were named.

## What it caught

Score over what is offered, in the worst epoch from the third. Each figure is one live run of `watchers.toml` on an
8-core machine, and none was void. For the first three rows epochs were 60 s, with 12 cheats among 36 relays (20 among 60 in the first row), or
shorter at the file's own size where marked. The later rows are of smaller worlds with short epochs. The *eager* rule asked for one poor pace from a resident, which remembered
half of each earlier epoch. The *patient* one asked for two of its last three, under half of the turns' figure.

| The attacker | Eager rule | Patient rule |
| --- | ---: | ---: |
| Trees, and a slow lane | 1.26 | |
| Trees, and holding each answer back | 1.19, 1.19, 1.16 (30 s) | 1.66 |
| The same, giving everyone 3 s of the link unslowed | 1.16, 0.77 (30 s) | |
| Trees and holding back, against seats that fetch from their own hosts | | 2.22 |
| Trees, holding back, and **favouring whoever came when a post was filled** | 2.10 (30 s) | **2.99** (30 s) |
| The same, from epoch 20, when posts no longer begin together | | 2.18 (20 s) |
| Trees, holding back, and **signing for 0.45 of its link itself** (`claque.toml`) | | **3.08** |

Without residents it is 3.0 to 3.1. The first rows are real: by the fourth epoch of the attack 18 of 20 and 12 of 12
cheats were held to about 0.35 of their links. `probe_detection_auc` stayed above 0.99, since it counts turns. Trees
trained on other relays' residents told them from users with an AUC of 0.95 to 0.99: 0.96 by when they came, and 0.85 to 0.89
by the shape of their traffic.

## Why it lost

1. **The draw dates a resident.** It must be drawn in public, or liars would appoint themselves. So no resident's channel
   is older than its draw, and the relay can slow every channel that is. Loyal users' channels are. The attack is thirty
   lines and needs no training. A short run is its best case, since its users all come before the first draw; later it gains 2.2. But
   coming back as a stranger only makes a resident younger, and a secret draw still cannot make one older than its term.
2. **The budget caps a resident.** Three of them shared six link-seconds, and one heavy user takes more than two. A relay
   can slow what exceeds any resident's appetite. We did not find the allowance that makes this pay: 3 s left
   users four fifths of the link.
3. **Load can be bought.** The sum trusts the relay's receipts, and it can sign its own for 2%. A relay that throttles
   and pads then shows every visitor, and the ledger, just what a busy honest one shows. Busy honest relays must be
   paid in full, so no rule can score it below its padded load. It cost the ring 72 MB to fake 1.5 GB, beside 0.4 GB of
   real traffic. This holds for any audit, however well disguised.

## What it cost honest relays

`busy-honest.toml` at about a third of its size, one run each.

| | 5th percentile | Median | Pay | Link-seconds | Scores cut by residents |
| --- | ---: | ---: | ---: | ---: | ---: |
| No residents, turns of 700 ms | 0.83 | 0.90 | 0.999 | 8.2 | |
| Eager rule | 0.51 | 0.88 | | 9.1 | 7 of 128 |
| Patient rule | 0.74 | 0.90 | 0.994 | 9.3 | 1 of 148 |

The eager row is of an earlier build, whose relay coped worse with overload and whose lab undercounted pay. So the rule that met the cheater's target
missed the honest one, and the rule that met the honest target missed the cheater's even against the weaker attacker.
Residents also lent each relay about a minute of its link in pay, which it could walk away with.

## Wrong guesses

- **That pace and load add up to the link.** They do on average: the median sum was 0.75 to 0.95. But one sum in twenty
  was under about half, against the cheat's 0.33. A few downloads of a second each meet a turn, a neighbour's burst or
  a long round trip, and slow time outweighs fast.
- **That a resident could remember, and the ledger too.** A light resident kept a crowded epoch's pace long after the
  ledger had forgotten the crowd. Each pace had to be paired with its own epoch's load.
- **That timing could start at the first byte.** A relay that holds an answer back and then sends it at full speed
  makes that stopwatch praise it.
- **That a low score was harmless.** An honest relay over its cap slows users to its score, which residents would then
  confirm for ever.
- **That a collapse was ours.** Scores fell to 0.05 in three runs. The lab's own internet was saturated, and at least one
  was not called void. That is now detected.

One bug outlived the design, and the checker found it: a relay that had left could have a debt taken from its account
in an epoch in which it had no row.
