# Entering through volunteers

## The problem

In an outside trial, a relay that was no exit earned 5 kB while exits earned 139 to 651 MB, since [a client took two hops only for a reason](when-two-hops.md). So pay required the legal risk of being an exit.

## The rule

With the policy `entry = "any_relay"`, a path begins at a *volunteer*, a relay that is no exit. An exit is dialled only when no volunteer is to be had, or at the first sign of trouble while no path works. `hops = "one"` ignores the policy. A client reads the policy from the genesis, and then asks the ledger once a day. That answer is certified, since one liar could otherwise double her bill.

We did not draw the first hop evenly from all relays. A pass has 2 exits among its 4, so only about 40% of paths would begin at a volunteer, who would get 0.29 of the pay (reasoning).

## Approved exits

Such an exit says in its own descriptor that it takes only second hops. The directory deals it only while it is approved, so a client that finds one in a signed deal knows that it is, and prefers it. Descriptors' encoding is fixed, so it says this by denying port 0 twice. An older client sees an ordinary exit, dials it, and works. The exit cannot tell a user from a first hop, so only clients enforce the rule.

They follow a pass's 4 relays. Had they taken its 2 places for exits, 64% of passes would show `hops = "one"` no exit at all (reasoning).

### An evicted exit kept its users

An outside test sent all of 63 MB through an evicted exit for 12 epochs, in a network of 3 relays. With 6 the client left it, but 2 of 3 went back after a restart. There were three causes:

- A client dropped a relay only when every pass showed 4 others. Approved exits take none of those places, so they are now judged apart: one stays only while several answers agree on it, or a signed deal shows it. One liar can then neither keep it nor bring it back.
- The planner preferred any exit that takes only second hops. One that is no longer dealt now comes last.
- A light user pays no fee to leave a relay that is no longer dealt. Her path through such an exit now counts as not working, so she does.

We did not ask for a signed deal at every survey, which would double a client's requests at 31 validators (arithmetic). A client cannot tell an eviction from a deal that has changed, so both cost her a fee.
With `hops = "two"`, and no other exit that has not seen her address, she still uses the evicted one. Our first test showed that by accident.

## What it costs users

This is `volunteers.toml` at 0.3 of its size, with epochs of 20 s and half the load. Each column is one run on 3 crowded cores, which the lab calls void, so the times show only a direction. The last change below is not in them.

| | `exits` | `any_relay` | Target |
| --- | ---: | ---: | ---: |
| `non_exit_pay_share` | 0.009 | **0.473** | 0.33 |
| Price of a byte without fees, as 1 / (1 − that share) | 1.01 | **1.90** | |
| A transfer's time, at the median and the 95th percentile | 1.3 and 8.3 s | 2.3 and 11.9 s | |
| A stall, at the median and the 99th percentile | 0.28 and 3.5 s | 0.37 and 15 s | |
| `demand_met_share`, which includes catching up after the warm-up | 1.24 | 1.29 | 0.9 |
| `honest_pay_share` | 1.00 | 1.04 | 0.99 |

The start was slower too: users got 0.3 Mbps in the first epoch, against 4.3, with twice the channels to open. We did not find why pay was 4% over the bytes that the lab counted. The whole scenario was tried once on those cores, and users got 1 Mbps of 60, so it says nothing.

One more run had half the size, the scenario's own epochs and load, and an optimised program. It was void for the same reason, and has no twin with `exits`. `non_exit_pay_share` was 0.457, `demand_met_share` 0.998 and `honest_pay_share` 1.03. No transfer failed, but they took 3.7 s at the median and **45 s** at the 95th percentile. We do not know how much of that was the CPU.

## Rings

This is [the model at real addresses](hosting-list.md#the-model), with one honest relay in five an exit, and a list that misses a fifth of the firms. Cells are per cent of bytes, in the worst of 4 seeds. Approved exits have twice the demand.

| The ring is | Its first hops | Its exits | Bytes that take two hops, on average |
| --- | ---: | ---: | ---: |
| Exits | 0.2 | 33.0 | 99.4 |
| Exits, beside approved exits | 0.3 | 10.5 | 99.3 |
| Volunteers | 12.3 | 0.0 | 99.8 |

A ring chooses its part, and without approved exits it does best as exits, where honest relays are scarce.

## A wrong guess

We let a direct path compete as an equal. With approved exits a client has a spare exit, dialled it as its third path, and gave it half of the bytes: only 50% took two hops, and the ring had 17.5% of first hops and 23% of exits. A direct path now stands by while a path through a volunteer is good. Asking for that path to be fast as well, as the rule for one hop does, still gave the direct one 17% in the pool's test.

## At full size

`volunteers.toml` ran whole at 2105967e with `--tune policy.entry=any_relay`, once, on 11 cores and with no control run. It was not void, and met every target: relays that are no exit had **0.508** of honest pay, and 99.6% of the demand was met.
Transfers took 2.4 s at the median and 16.7 s at the 95th percentile. Scores' 5th percentile was only 0.775. The old rule was not run beside it.

## What is left

- After a vote, a client's direct paths give way only in a pause of 25 s.
- A network with only approved exits has none for `hops = "one"`.
- A first hop's slowness was not attacked.
