# Making a flood of reads cost its sender

*[Fees](fees.md) has since replaced the stamp.*

## The problem

A read goes through the log, so every validator carries, stores and executes it, and nobody pays. Nor does anybody for a refused order,
or a repeated spend. Fair queues kept such floods away from payouts, but one address put 900 MB on every validator's disk in 30 s, for
a third of the CPU that it cost them. And most users reach validators through a relay, so an address is not a person.

## Options

| | Verdict |
| --- | --- |
| A fee | A read has no account, and naming one would join a user's reads to its money. A newcomer must read before it has any. |
| Answer reads off the log, each validator signing | A threshold signature for each read costs more than the log does, and the flood is still free. |
| A rate for each address | Shuts out everyone behind the flooder's relay. |
| Blind tokens, bought in advance | A pairing or a shared secret to check each, which costs more than the read. |
| Work for every request | Honest users would pay, in batteries, all the time. |
| **An allowance, and work beyond it** | Chosen. The address decides only whether a request is free. The work is the user's own, and passes through a relay unchanged. |

The allowance has two parts so that a small flood costs bystanders nothing: a trickle for each address, and a common reserve that a
flooder empties at once. The price is fixed. An auction would hold off richer attackers, but would let them set honest users' price.

## Numbers

A devnet of four on 8 cores, flooded for 30 s from one address by `crates/uplink/examples/freeload.rs`, once each. CPU is in seconds, and
the validators' is their sum. "No toll" is the allowance set to its maximum.

| Accounts a read | | Logged | MB on each disk | Validators | Flooder |
| --- | --- | ---: | ---: | ---: | ---: |
| 1 | no toll | 1,141,971 | 64 | 107 | 30 |
| | toll, unpaid | 120,410 | 7 | 75* | 15* |
| | toll, paid | 66,955 | 4 | 27* | 50* |
| 1,024 | no toll | 28,476 | 892 | 144 | 43 |
| | toll, unpaid | 1,860 | 58 | 72* | 15* |
| | toll, paid | 545 | 17 | 10* | 60* |

\* With other work on the machine.

Our first price assumed 80 ns for a hash, which takes 30. A paid flood of small reads then cost its sender only 1.6 times what it cost us,
so the price was raised fourfold.

Payouts, with 200,000 receipts arriving at an epoch's end in the middle of such a flood, and the whole allowance open to any one address:

| Flood | None | Small reads | From 500 addresses | Large, from 500 | Paid |
| --- | --- | --- | --- | --- | --- |
| Longest wait | 2.1 s | 2.2 s | 2.4 s | 2.4 s | 2.6 s |

## What it does not do

The first and the last of these were [taken up later](floods.md).

- **A flooder who never pays still costs us more than itself.** Its requests stay out of the log, but reading and refusing one takes a
  validator 45 µs, twice what sending it took, and five times on a busy machine. That is HTTP, and the same for any request. Delaying refusals would have fooled only a flooder
  that waits for them, such as ours.
- **Addresses buy free work.** From 500 of them, 897,000 reads in 30 s were all free. The allowance is sized for Driftway's honest users,
  and a smaller network should lower `all_work_us_per_s`.
- A graphics card makes stamps far faster than a telephone. Tor's Equi-X resists that, but checking one costs about as much as the read.
- A relay's own ration for guests is still shared among all its guests, stamp or no stamp.
