# What a prober is paid for

## The problem

An outside audit found three things.

- Every report was paid. A 15-line prober with no link gained 2.67 MB an epoch on a network with no users, all of it honest probers' opening fees.
- At peak the fees are 1.5 to 3.7% of all probers' stake in every epoch. By the audit's arithmetic, an idle prober that restaked would hold half the draw in 32 to 78 hours.
- Allowances that named nothing were kept for twelve epochs, and any channel could draw on any of them. A prober took back 377 MB of ordinary traffic from a settled epoch.

## Proving a probe

| Evidence | Why not |
| --- | --- |
| A report that agrees with the committee | Copying last epoch's score wins. |
| A named channel with bytes saved on it | The prober saves the receipt itself. |
| The same, claimed by the relay | A relay must accept a total that is ahead of what it carried, or one that lost its disk could not catch up. So a prober can attach with a large receipt and hang up. |
| A statement that the prober asks the relay for | The question marks a probe, and lets the relay count how many are still to come. |
| **A statement that the relay gives everyone, unasked** | |

The relay signs (channel, bytes sent) each time that the bytes have grown by a quarter: 50 signatures and 7 kB for a gigabyte. It shows that the prober moved the
bytes. It cannot show that the prober timed them, but by then timing is free.

## Who gets the fees

Relays now decide who is paid, and a tenth of them collude. They can sign for their own probers without a visit, and refuse everyone else.

| Rule | An idle colluder's pay, over an honest prober's | A working colluder's |
| --- | --- | --- |
| So much for each proved probe | 0.11 | 1.11 |
| The same, where a majority of the committee has statements | 0.11 | about 1.05 |
| **`clamp(p - n/5, 0, 3n/5)`, for `p` proved of `n` assigned** | 0 | 1.00 |

That is arithmetic, for many assignments. With few it is rough: a prober with one assignment, at a colluding relay, is paid in full for that epoch.
Only scored relays count in `n`, or a crowd of bonds with no relay behind them would push everyone under the floor. The price of the rule is that the last
fifth of a prober's work is unpaid. The shipped program does it anyway, and a prober cannot know beforehand which probes will fail.

## Growth out of fees

Equal pay is not enough. An attacker with real links restakes, honest probers do not, and the result is the same as before.

| Option | Why not |
| --- | --- |
| Cap pay near cost, and burn the rest | The 2% fee at Driftway's load moves about the whole supply (10 PB) in a year. Burning most of it would leave no credit. And probes carry 2.5 TB an epoch against 0.6 TB of fees, so "cost" in bytes is no cap. |
| Cap each prober's weight | One prober becomes many. |
| Have the prober program restake | It cannot tell pay from its float, and an operator's bond would change under it. |
| **Pay into the bond, counted as stake until collected** | |

Doing nothing is now the fastest way to grow, so nobody grows faster than an honest prober that does nothing. The test runs twenty epochs with one prober that collects and restakes
in each, and all nine weights end equal to the unit. Shares stay put, so honest probers need no more link as they grow.

Two things follow. The least stake buys less of the draw as the network ages, which is meant. And this bounds growth out of *fees* only: relays earn fifty times as much,
and anyone may stake what they earn. That a ring holds at most a tenth of the probers' stake is still an assumption.

## Taking back ordinary traffic

Probes must look like ordinary traffic, so the ledger can never check that a channel was one. It can only bound the refund. A channel now draws on the allowance of the epoch in
which it was opened, and on no other. The most that a prober can have for nothing is the one probe that the relay owed it.

We first meant to forfeit an allowance when its prober reported without naming, as the audit suggested. But a prober that restarts within an epoch does just that, honestly,
and a cheat would only have to name an empty channel.

## What an attacker then found

[A fresh attack](ledger-attacks.md) broke the first version in two ways, and both are fixed.

- `n` and `p` counted relays. Four identities of 1 Mbps beside one honest relay, signing only for an idle friend, got it all 160 MB of the fees. We had read "a tenth of the relays collude" as a
  tenth of the identities, which cost 1 GB each. Assignments are now weighted by score, and a prefix's scores add up to its link.
- Change under one note was refunded at a channel's first naming. A prober could name a total of 1, and then sign the odd part away and have it back again: 458,745 units an assignment, with no
  download. It is now refunded only for a channel that is already closed. For any other it goes to the fees, and comes back as pay.

It also showed that equal weight is not equal places on a small network. A committee seats a prober once, so pay moved into new bonds beats pay left in one. In a model on the real draw, a tenth of the stake held 30% of the
places after a week among 10 probers, 13.5% among 30, and 10.1% among 400. That is not fixed.

## What is left

- Opening fees go back for up to eight channels an assignment. Each lends a first credit window, so a prober can take 8 MiB from a relay unsigned, at no cost.
- Refunds come out of the fees. One opening fee is kept back for each allowance that may still be used; a crashed prober with several measurers, on a network with no users, can get less than it paid.
