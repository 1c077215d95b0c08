# A list of hosting ranges

## The problem

A census needs probers with 12 times the users' traffic. Without one, rented addresses took 45 to 62% of the bytes in an outside study's model, and [the cap on blocks](address-blocks.md) alone did not mend that.

## The rule

```text
block  = min(the sum of its prefixes, 3 K)
hosted = at most 1/31 of what all unlisted prefixes weigh, or more while the median unlisted block is over 60% full
```

Listed prefixes have no say in the knee `K`. Validators [vote](votes-on-policy.md) on the list. `tollgate hosting-list` builds it from the IPFire Project's location database, by the names of autonomous systems. From the database of October 2022 it has 18,009 ranges of 2,765 firms, and all of IPv6. IPv6 is a line of the list and no rule of the code, so a network can decide otherwise.

The study gave hosted relays "what the rest lack of twice the traffic". We did not build that. A ring that pays itself raises the traffic, for a fee of 2%, and gains twice as much weight. So the room follows how full the median home is, which a hosted ring cannot move. The 60% is a guess: only unit tests have run a network that is mostly hosted.

## The model

`tollgate-market addresses --dump location.txt --seeds 4` gives the real dealer 40,000 relays at real home addresses, at 10% load with no census. 3,000 real clients are modelled, and the other users load each link by its weight. Homes and firms are told apart by name, which is rough. The hosted ring has up to 100,000 identities with a gigabit each: 4 scored and 4 unscored in every /16 that the list misses, and the rest listed. "A tenth" takes homes' /16s that have no volunteer.

## Choosing the caps

These are per cent of deals, in the worst of 4 seeds. The list misses a fifth of the firms, unless the column says half.

| Block, in knees | Hosted part | Hosted ring | A tenth | Missing half | 29,400 homes | Crowded: hosted | Crowded: a tenth |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 1/16 | 12.0 | 23.4 | 18.4 | 58.8 | 13.2 | 28.2 |
| 2 | 1/16 | 12.2 | 15.0 | 19.8 | 51.7 | 14.1 | 19.2 |
| 3 | 1/16 | 13.0 | 12.2 | 21.8 | 47.9 | 15.3 | 15.8 |
| 4 | 1/16 | 13.8 | 11.2 | 23.7 | 45.7 | 16.0 | 14.1 |
| 2 | 1/32 | 9.0 | 15.0 | 16.7 | 51.7 | 10.9 | 19.2 |
| **3** | **1/32** | **9.8** | **12.2** | 18.8 | 47.9 | 12.0 | 15.8 |
| 4 | 1/32 | 10.6 | 11.2 | 20.8 | 45.7 | 12.8 | 14.1 |

We wanted the worse of the first two columns to be least. By that alone 4 knees win, by a point. We took 3, since the same cap is all that a network without a list has. There a hosted ring went from 37% of deals at 2 knees to 41% at 3, and in the model of 200 relays one /29 already had 2.6% of the bytes at 3. The smaller hosted part gains 3 points by itself, and halves what honest hosted and IPv6-only relays get.

## Bytes

Per cent of first hops' bytes, with 3 knees and 1/32. Every relay is an exit here. [With few exits](entry-through-volunteers.md#rings) it is different.

| The ring | Mean | Worst of 4 seeds | Target |
| --- | ---: | ---: | ---: |
| Hosted, and the list misses a fifth | 9.3 | **10.2** | 18 |
| The list misses none | 3.4 | 3.4 | |
| It misses half | 16.9 | 17.6 | |
| There is no list: the block's cap by itself | 38.9 | 39.3 | |
| One IPv6 /29, with a list or without | under 0.1 | **under 0.1** | 3 |
| A tenth of the relays | 12.3 | **12.8** | 17 |
| Hosted and all on port 443, as a fifth of homes are | 11.3 | 12.2 | |

## What gets worse, or stays bad

| The ring | Mean | Worst | Without caps, in the study's model |
| --- | ---: | ---: | ---: |
| 29,400 homes, as a botnet has | 47.9 | 48.4 | 43 |
| A tenth, where volunteers crowd into some /16s | 16.0 | 16.2 | 10 |
| Hosted, there | 11.4 | 12.4 | 62 |
| Hosted, beside only 4,000 relays | 40.6 | 43.1 | 94 |
| Hosted, beside 400 | 83.0 | 85.0 | 99 |

What the list misses is a fixed number of blocks, so a small network still needs its census. A ring of homes gains 5 points from the cap on blocks. We kept the cap, since the study's hosted ring had 41% with the list alone.

## On real links

`scenarios/hosted-ring.toml` has 10 homes and 10 rented relays on shaped links, and the validators vote 8 of the 10 onto the list as they start. The ring took **31%** of the bytes, against 49% with no list. Its 2 unlisted relays and the hosted part come to 22% of the weight.
Each was one run, on 3 crowded cores, and the lab calls them void. They were made with 2 knees and 1/16. The list holds only from the first settlement, and the first users keep the relays that they had by then.
