# From nine votes to a score

## The problem

Promise 4 caps a score at what a majority of its committee measured. That stops four liars from raising
it. It does not stop a relay from earning a majority honestly and serving users badly the rest of the
time, and any rule that listens to the minority also listens to the tenth of the seats who smear.

## A majority alone is not enough

Two attacks beat it without a single false vote. A *spoiler* sends junk on a random 30% of channels, and
six seats in nine see a perfect relay. A *part-timer* runs at 0.3 of its link for a random 40% of the time.
Both want a mean; a smeared relay wants a median. `python3 journal/scoring_model.py` tries the rules in
between. It is a model of votes, not of links. The attack columns are score over what was offered, and in
brackets how often a pair of such relays passes 1.25 in any of five epochs.

| Rule | Smeared relay keeps | Spoiler | Part-timer |
| --- | --- | --- | --- |
| majority alone | 0.994 | 1.21 (100%) | 1.05 (94%) |
| mean | 0.877 | 0.86 (0%) | 0.81 (0%) |
| mean, worst forgiven | 0.945 | 0.97 (9%) | 0.88 (0%) |
| mean, worst two forgiven | 0.982 | 1.09 (58%) | 0.94 (9%) |
| that, or six epochs less a tenth | 0.965 | 1.02 (13%) | 0.93 (2%) |
| **that, or four epochs less a tenth** | 0.958 | 1.00 (2%) | 0.92 (1%) |

We first shipped "worst forgiven" (d6eb2a9), believing that one epoch could settle it. It cannot: two
failures in nine is an ordinary epoch for both a spoiler and a victim. Thirty-six votes tell 27% from 10%
well enough, so the ledger remembers each relay's last three mean shortfalls (5e23980). The last row beats
the first choice on both sides.

The tenth that is forgiven is the share of the stake that may collude. Shortfalls under a sixth are ignored,
or the noise of honest turns would be charged as a fault. So a relay can still gain up to 1.2 by being
slightly slow for four turns in nine, and about 1.1 by hiding in the forgiven tenth.

We thought of discounting seats that often dissent. A ring that smears a tenth of the relays dissents on
5-10% of its turns, too near an honest seat's rate to act on, so we did not build it.

## No lanes

The starting design gave each seat a public ninth of the epoch, so that turns would never collide. But a
relay knows which seats are its friends, and can be slow throughout their lanes while they vote high. With
two friends (17% of committees) and two lanes forgiven, it is slow for four ninths of the epoch at no cost:
1.45 times at a pace of 0.3. With moments secret over the whole epoch, a friend gives away nothing but its own
turn, and the honest turns are a fair sample of the relay's time.

The price is collisions: about one turn in three overlaps another in a 60 s epoch, and one in thirty in ten
minutes. But turns collide with users' downloads anyway, and the relay's line of bursts settles both.

For the same reason no seat stands down once a majority agrees, which would have saved up to four turns in
nine. It would have told the relay when probing was over.

## Rises

A score is at most the higher of the last two committees' figures, so one captured committee (9 in 10,000)
gains nothing, and one smeared epoch is not paid for twice. A newcomer's first figure is kept whole and only
its score is held to the starter level, so a fast relay is fully scored in its second epoch, not its fifth.

## Slow seats

Promise 4 needs five seats that really measured the score, so a committee of slow seats cannot be repaired
afterwards. Drawing only among fast seats would hand the draw to whoever declares the largest link. We pass
over slow seats, but at most a third of the stake. The ring's share of a draw then rises from 10% to at most
15%, and its chance of a majority from 0.09% to 0.56%; two captures in three epochs are still about 6 in 100,000.

## Audits

A relay that is fast for each channel's first download passes every turn. An audit costs four turns' bytes, so
three in every epoch would break the budget, and one is a single seat's word. So one seat audits, a poor audit
only calls in three, and the score is held to what most of the last five found. A cheat is caught in the epoch
after its first poor audit; a lone liar costs the network two extra audits and the relay nothing.

An audit's last fetch comes after a pause, so that an honest relay lets it burst. One long download would be
the better test, but a busy honest relay and a throttling one both give it a fraction of the link. Only the
relay's volume of receipts tells them apart, and a relay can buy that from itself for 2%.

## Secrets without a second key

Ed25519 signatures are not unique, so they make no verifiable random function, and a BLS key for each seat
would have cost a pairing for every proof. A hash chain does the same job for 40 bytes on the roster. It also
gives the only slashing rule that an honest seat cannot trip. We dropped "two different reports on one relay":
a seat that loses its disk in mid-epoch would do exactly that, and the first report stands anyway.
