# Liars in a team

An outside test of [teams](probing-in-teams.md#a-liar-can-book-every-partner) left four faults. With a tenth of the stake lying, the limits are 1.05 of a cheat's link by false counts, 1.25 by tip-offs, and 5% off an honest relay.

## A lying lead

A fetch with no channel made a partner hold its link for 11.5 s, and the partner's own probes waited behind it.

| Option | Verdict |
| --- | --- |
| Refuse a fetch with no channel | Kept, but it is not enough. A lead can attach one and never sign. |
| Hold room only while bytes arrive | Not enough. A probe that needs the whole link waits for any hold, so a trickle from a friendly relay stops it. |
| **A loan holds no room** | It counts for the rate at which its bytes arrive. A probe ignores under 1/32 of the link, waits 1.5 s for more, and then stops the loan. |
| A quota of seats, or of time | An honest short seat is booked for 1.5 s and uses about 0.5. By arithmetic, slow probers at Driftway's size would use up such a quota honestly. |
| **A quota of bytes, by stake** | A tenth of the stake gets a tenth of a partner's link, under any number of keys. It replaces the limit on claimed routine pulls. |

With a quota, an invitation can reserve room again if it is charged in full. Only ordered pulls do: the draw vouches for them, and at a launch they start at the same few moments, so honest teams collided. We did not measure this change by itself.

The outside test's attack then withheld 0 scores of 125, where it had withheld 10 of 150, and 5% of reports were `prober_limited`, where 60% had been. That is one run, on busy cores. Its fast relay scored 0.92 to 1.00 from the second epoch, but 0.33 in the first, which we did not trace.
In two more first epochs it scored 0.98, and had no pull. The second also happened before the fix, and with no attack.

## Lying partners

We had blamed the newcomer's short-handed pull, which was always reported. The causes lay deeper:

1. **An idle partner cost more than its share.** The other partner was capped by its share of the whole team, so the figure was 0.53 of the link. Now a lead whose own link is full may leave one partner out.
2. **The others stopped at their shares,** with room to spare. Now they take over what the partner is not fetching, within the same allowance. In `lying-partners.toml` such a pull reads 0.79 to 0.81 of the link, which is all that two probers can take in.
3. **Failures were charged from the third in 27,** and a lying tenth causes 2.7 on average. That alone took 3.7%, by arithmetic. Version 4 forgives 4, and charges as before from 6 on. A relay that really fails a tenth of its probes gains 2.4%.

With those, no pull needs an excuse, so **every short-handed pull is reported,** and a relay hides nothing by starving a partner.

[The model](teams_model.py) now has a cheat that starves a partner whenever that pays. Seed 1, with the rates of `fast-relays` and then Driftway's. A difference of 0.03, or of half a point, is noise.

| Change | Smeared | False counts, with a bucket | Tip-offs, with a bucket |
| --- | ---: | ---: | ---: |
| None | 6.6%, 5.7% | 1.08, 1.02 | 1.10, 1.06 |
| Every pull reported | 8.1%, 6.8% | 1.05, 1.02 | 1.08, 1.09 |
| A laggard left out | 6.6%, 5.4% | 1.09, 1.04 | 1.10, 1.08 |
| That, and its share taken over | 6.3%, 5.7% | 1.11, 1.04 | 1.09, 1.08 |
| 4 failures forgiven | 4.3%, 3.4% | 1.08, 1.02 | 1.10, 1.06 |
| **All four** | **4.3%, 3.6%** | **1.05, 1.04** | **1.08, 1.08** |
| All four, if only 6 honest partners in 10 have room | 8.5%, 5.5% | 1.09, 1.07 | 1.24, 1.26 |

Without a token bucket, no cheat is over 0.98 in any row. So the old excuse did put false counts over the limit, and leaving out and taking over pay for removing it.

**On real links,** `lying-partners.toml` ran whole, once, beside its control, and was not void. Victims kept **0.966** of their calm scores, where an earlier void run at half the rates gave 0.87. The cheats that claim the most scored 0.946, and the worst with tip-offs 1.046.

### Designs that we dropped

- **The ledger ignores a floor if a whole pull of the same epoch read higher.** A cheat with a token bucket would starve a partner in every honest team, and only its friends' pulls would count. An honest relay has 73% of high pulls and a cheat 27%, so floors have to count as votes.
- **Read the others' bytes over the shorter time that they took.** A relay could then shorten its pull by a third, and a bucket of 10 s would gain 1.44 and not 1.32.
- **Statistics from simulated links.** `tests/shaped_teams.rs` runs the scenario's probers on virtual time, but takes a minute of CPU for each epoch, and its slow links read far lower than the kernel's.

## A partner that answers just in time

Each of about 8 exchanges had its own timeout, which came to 20 s. Now a partner has 4 s in all, which runs only while the lead's own machines are waiting for it. Then it is dropped, and the others take over its share. This has a unit test, and no run with such a partner.

## What is left

- **Busy partners** break all three limits in the model, since a liar always has room.
- **Near the limit of a team,** the others have no room to take over. In the model's third world, whose probers are slow, a ring still takes 27% from the worst link, where it took 31%.
- A lead's bucket begins empty, so each of a ring's keys has 3 pulls of a partner's link at once. Only a drawn seat can spend them.
