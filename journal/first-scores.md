# A first score from one pull

## The problem

A newcomer needed two long pulls, and was given three: 102 s of its link. At a launch every relay is a newcomer, and probers have about 1/16 of the relays' bandwidth. So they made
*limited* pulls of about 2 Mbps, which scored everyone at once and nobody in full. In the run of 40,000 relays the median score was 0.23 of the link. A model gave 35% a whole score after two epochs.

## The options

| Option | Why not, or why |
| --- | --- |
| Shorter first pulls | A token bucket's gain is `1 + (b + 1) / length`, so half the length doubles it |
| The best of three pulls, if it agrees with the short probes, and later pullers ask the relay whether to come | A bucket with a friend among its three pullers would score its peak: 27% of new keys, in any epoch. It also needs a new message. |
| **One pull that agrees stands, until there are three** | Chosen. The ledger still orders three, so nothing changes while probers have room. A relay cannot make an honest puller stay away: a stalled pull counts as 0. |

A pull *agrees* if it reached 4/5 of what most of its epoch's short probes read, within the claim. Probers book every newcomer's first pull before anyone's second, slowest first. Limited pulls are gone.
Epochs of version 1 are replayed by the old rule.

## Results

`crates/prober/src/launch.rs` runs the real draw, timetables and scorer, with 100 relays to a prober. Readings are perfect, except that a tenth of the probers lie. It is a model: no live launch of that size was run.

| Relays with over 0.9 of their link, after epoch | 1 | 2 |
| --- | ---: | ---: |
| Driftway, if the liars call pulls failed (2,000 relays) | 80% | **91%** |
| `forty-thousand`, the same | 79% | **97%** |
| Driftway, if the liars call short probes failed too (4,000 relays) | 69% | 89% |
| `forty-thousand`, the same | 79% | 97% |

The third row stays at 89% in the next epoch, with 99% scored. So what holds it there is the deduction for failed probes, and probers of 300 Mbps, and not the launch.

## What it costs

- Relays that have to wait now have no score, where they had 2 Mbps. Their pay is held, and not lost.
- While probers are short of room, 1 bucket in 10 has a friend as its first puller, and scores its peak until two more pulls are made. A crowd of new bonds can cause such a shortage. The census still bounds what it is dealt.

## Wrong guesses

- We first booked every unmeasured relay for all that its pull may ask, 200 Mbps. A few false claims then took the budget of real newcomers: 250 of 300 pulls were made. That booking is now used only at a launch.
