# A census with less than the peak rate

## The problem

[A census](census.md) needs probers that can take in all relays at once. Driftway's 40,000 relays have 4.2 Tbps. Its 400 probers have 0.26 Tbps, which is 1/16 of that.
Places go by stake, and a sink is full at 4/5 of its link, so the probers of 300 Mbps set the limit at 1/44. Every census there is void, unless probers rent 12 Gbps each for it.

We looked for a test that needs only what they have. **None holds, and none was built.**

## Only some relays send

[The model](subsets_model.py) deals the relays into waves by the beacon, anew for each of a day's 9 censuses. A ring shows 1.44 times its link in one wave, gives that to the same identities first,
and picks its best claim. Honest relays never fall short, which flatters every rule that has a memory.

Each cell has what one link is dealt by, over its rate. In brackets is the per cent of all weight that a tenth of the capacity gets under a knee of 150 Mbps.

| Waves | Link, and its IP prefixes | The newest wave counts | The worst of a day's | An oracle of suspicion |
| ---: | --- | ---: | ---: | ---: |
| 1 | Any | 1.4 (17) | 1.4 (17) | 1.4 (17) |
| 16 | 1 Gbps in 10 | 8.4 (18) | 5.3 (18) | 3.8 (18) |
| 16 | 1 Gbps in 70 | 22.5 (60) | 11.8 (60) | 8.0 (54) |
| 16 | 10 Gbps in 100 | 10.0 (18) | 10.0 (18) | 9.4 (18) |
| 44 | 1 Gbps in 10 | 9.4 (18) | 6.8 (18) | 4.9 (18) |
| 44 | 1 Gbps in 70 | 44.1 (60) | 21.7 (60) | 13.6 (60) |
| 44 | 10 Gbps in 100 | 10.0 (18) | 10.0 (18) | 10.0 (18) |

The *oracle* bounds every scheme that follows up on shortfalls. One identity that falls short gives all of its link's identities away, and the link then counts once for the whole day.
The ring just claims so little that its fullest wave still fits. Nothing ever falls short, so there is nobody to suspect. Tunnels let it pool its links, which evens its waves out further.

With 70 prefixes to a link, 60% is also what it gets with no census under that knee. So at Driftway's 44 waves, the best of these rules takes nothing from the ring that matters.

**Loading all relays at 1/44 of their rates** is the same test without the luck. It passes any link that is shown under 44 times.

## Others are the sinks

**Relays, with probers as judges.** Relays have the rate, and a ring's sinks sign anything. One would hope that probers could tell which reports to believe, by testing samples. They cannot:

1. A ring with a tenth of the capacity has 420 Gbps. That is more than all probers together, so it passes every test that they can make, for any number of identities.
2. Let it register as many identities as there are honest relays, with the same claims. Among themselves they report full rates, as honest relays do.
3. Flows between the two groups fall short, and each group blames the other.

The reports are then the same whichever group is the ring, so any rule gives the ring half, in one of the two cases. Only a bound on its share of the *prefixes* breaks the tie.
With a tenth of those, sinks drawn by prefix do work (1.5 times the link). But flat dealing already holds that ring to [11% of the bytes](knee.md), where a census and its knee give it 17.6%.

**Users, each for herself.** Two million clients could take 2 Mbps each from their own relays at the beacon's moment, and leave those that fall short. Nobody would have to be believed.
But every user behind the firewall would then download in the same 16 s, at a time that the censor can compute. That finds the users and their relays together.

## A wrong guess

We took it that a link in ten prefixes earns 8.4 times as much at Driftway *because* the census is void. It earns 8.0 times as much with one in force (17.6% of the bytes, against 2.2%).
A link of 1 Gbps really can carry ten knees of 150 Mbps, near enough. That gain is the knee's, and only linear weights remove it, at [the price](knee.md) of 42% for links on call.
What a census buys is the row with 70 prefixes: 19% of the bytes, in place of 55%.

## What is left

A network that fears rings with more than a fifth of its prefixes has to rent the peak rate. A pay for probers that follows their room in a census would encourage that,
but it needs a proof that bytes were taken in, or it rewards [making totals up](census.md#attacks-on-it-before-it-was-built).
