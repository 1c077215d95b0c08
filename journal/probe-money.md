# Getting a probe's money back

## Two things were wrong

**Unnamed probes were paid.** A report named its own channels, in its own epoch, or never. A seat that was killed,
ran out of time, doubted its own findings, or could not get a report in before the epoch settled, left channels that
paid the relay like a user's. We knew from `ring_net_gain`: 305 MB and 5.3 GB in the two `driftway` runs, against a
target of nothing.

**A relay could sit on the change.** Only a relay closes a channel early. One that never did locked up 64 MiB for each
visit for two days. Reading the code for this showed a cheaper way, which needs no modified relay at all: be listed and
unreachable. Seats open their channels before they dial, and never named one that had carried nothing.

## Naming late

| Option | Why not |
| --- | --- |
| Hold back a silent seat's allowance until it speaks | An allowance is over four times a turn. Every silent liar would delay an honest relay's pay by a third of what its users bring in an epoch. |
| Count the bytes as `probe_bytes` of a later epoch | That is a part of what was signed in the epoch. A relay with no users never has enough, and it is the one that farms probes. |
| Let a seat declare a sum now and prove it later | The sum picks the channel out. |
| **Take it from the relay's account** | |

The last leaves every row's equation as it was. The debt is collected as an epoch settles, after pay and returning stake
have gone into the account and before any order can take them out, so emptying the account only postpones it. It is
collected at the price that the relay got, which is less the fee, and not while the relay has as many bytes held:
those may be the very ones. Our first sketch missed that, and would have taken an honest relay's stake for pay that was
later burned.

A seat needs no new file. It gives a channel back to its wallet only once the name is acknowledged, so after a crash
the wallet's open channels are the list. Names now travel beside reports and not inside them, which also covers a report
that is never made.

## Closing

| Option | Why not |
| --- | --- |
| Smaller channels, or reusing a stuck one | Either tells the relay that it is a probe. |
| Naming closes the channel | Relays check channels offline. A lying seat would take its change and go on spending it, at a relay that is cut off for as long as it likes. |
| Each seat shuns a relay that holds one of its channels | Every seat must be stung once by every such relay: 256 GB each at Driftway's size. |
| Count a relay's open named channels, and stop at a limit | A liar names channels that the relay never saw, and so cannot close. |
| **List them in its row, and stop visiting after six epochs** | |

Nine visits for seven epochs are 4.2 GB for each relay, shared among all seats. If a tenth of Driftway's relays do it, a
seat needs 42 GB where it needed 1.7 TB, and those relays have no score meanwhile. That is arithmetic, not a run.

## In the lab

`scenarios/lost-seats.toml` kills three tenths of the seats, cuts their power, and cuts them off, each time between their
visits and their reports. In its first run relays gave back 169 MB, and the ring still gained 3.8 MB. Our explanation:
a seat that was back within the epoch named its old channels at once, with totals that had not all reached its disk, and
the relays claimed the rest afterwards. Such a seat now names nothing until that epoch has settled. In the
next run relays gave back 233 MB, and the ring gained exactly nothing.

A killed seat may not have saved its last total, and names what the ledger has. A relay that had held back a higher receipt was paid the difference. The ledger now
remembers who named a channel late, and at each settlement takes back what has been saved on it since, from the same allowance. The seat could have done that itself by
naming the channel again, so a liar gains nothing.

## What is left

- One run with `drop_and_pad` showed a gain of 10 kB, and its record was not kept. A seat that signs a little more after it has named a channel on time would explain it, but we have not shown that.
- A run's last epoch has no later one, so the lab still counts a report lost there as the ring's gain.
