# Validators that joining relays overloaded, and that did not recover

[The rehearsals](forty-thousand.md#retries) left a metastable failure (Bronson et al., 2021), and a guess at its cause. This entry reproduces it.
Every figure is from one run, on a machine of 32 cores whose load average was 100 to 300. So a validator's share of a core varied within a run, and only large differences mean anything.

## Reproducing it

The swarm now has users' and probers' wallets, and can give validators few cores and sockets.

    tollgate-lab swarm --relays 4000 --joining-s 15 --users 3000 --validators 7 --validator-cores 1 --validator-sockets 6000 --epochs 1 --out DIR

With half a core each, the old build got over 300 relays a second in 100 s, and over 67 users a second too. So we moved all the validators onto 2 cores with `taskset`, which is 0.28 each. The log then stopped within a minute.

## The loop

We had guessed at prefix certificates. They start it, but the collapse went on with almost no BLS arithmetic in the profile: it was handshakes, HTTP/2 and queues.

1. Each prefix got a thread of its own, so about 100 threads shared the core with the log. Each open one asked its peers again, and they signed again for every question.
2. Blocks passed through the same Tokio queue as thousands of callers' tasks, and views timed out.
3. **A relay that cannot reach the ledger sent a fresh read every 9 s, hedged to 6 validators.** In calm it asks one for its tip every 22 s.
4. Those reads were logged although their callers had gone. A validator had 16,000 transactions queued, and the rare blocks had thousands each, while no user got a channel.

## What we built

| Step | Seen |
| --- | --- |
| Prefixes wait for half the cores, and the excess gets `Busy`. Parts are remembered. An announcement needs no pairing if its certificate is known. | With 20 users a second, they got 44 channels a second where the old build gave none for a minute. But when the machine then starved it to 0.13 core, it collapsed like the old one, and stayed so. |
| The public port on its own runtime, and abandoned reads dropped | Not enough. After a halt of 20 s the log made 0.4 to 2.6 blocks a second, and 15% of users were served. |
| The same, and new connections wait or are refused while the port is behind | Over 2 blocks a second, and 35% served. The load was more than 0.28 core can carry, so neither could recover. |
| Relays back off while the ledger is silent, and hedge that read to 3 validators | Below. |

Bounding the open signatures had seemed unsafe, since callers who reach only one validator would hold the places. So the bound is on jobs that wait for a thread, and a signature that waits for peers holds nothing.
Shedding has another trap: if each validator takes on different requests, none has a quorum. So a declined request still counts as seen, and its part is made when a peer asks.

We then ran the command above, and froze three of the seven validators from 70 s to 115 s. The old and the final build ran at the same time, on 2 cores each.
The last column is from an earlier run, in which 14 validators shared 4 cores, and the old build gave no user a channel either.

| | Old | Final | With the port apart |
| --- | --- | --- | --- |
| Blocks a second before the freeze | 11, falling to 0 | 9 to 22 | 14 to 24 |
| Users' channels by 70 s, of about 850 wanted | 0 | About 700 | 738 |
| Had caught up with the users | Not by 310 s: still none | At about 270 s | At about 210 s |

From 175 s to 210 s the machine left both of the first two only about 0.1 core each. **Recovery is still slow:** the final build made under 3 blocks a second for two minutes after the freeze.

## Why the port is not apart

With its own runtime and a gate, the log hardly slowed at all. But then an epoch's grace can end while claims still wait in the port, where the backlog does not see them. In one starved run every claim missed it.
So we ran 8,000 relays, with 100 s epochs, against 7 validators of one core and 3,500 sockets.

| Payout wait: median, 99%, longest | Leader killed | Next epoch |
| --- | --- | --- |
| Old | 5.5, 9.0, 9.5 s | 4.8, 8.6, 10.6 s |
| With the port apart | 8.3, 8.7, **106 s** | 3.5, 6.0, 6.3 s, and **0.3% an epoch late** |

That is one run each, and we did not repeat it with the final build. But an epoch's end comes every few minutes, and such overload seldom. Letting the port's queue hold the grace open would give flooders a way to stretch it.
The loser is "validator: serve the public port on its own threads, shed callers when it is behind, and drop abandoned reads". "validator: put the public port back on the log's runtime" removes all but the last part.

## The mint

We found these by reading, and did not measure them apart.

- A wallet whose notes were turned away asked for them again as if restoring itself: from every validator, each of which had all the others sign. It now asks one.
- All 400 probers buy 512 notes at the first draw, which would fill the mint for about 25 s. They now buy 64 at a time, at twice the pace of their use.
- A validator of one core had 8 rounds under way, like one of 8. Rounds cannot be taken back, so it now has 2.

We also tried doubling the hedge delay for the mint, and took it out unmeasured: a user behind a firewall has 7 dead routes to get past.

## What 40,000 cost

| Load | Measured | At 40,000 |
| --- | --- | --- |
| The public port: handshakes, announcements and tips of 3,000 relays, and 7 new users a second | 0.053 core | Under 0.7 core |
| 240 probers' channels a second, with their notes, beside 2,500 relays (old build) | About 0.55 core in all | Under 2.7 cores, for 1,200 a second |

No function takes over 4% of the port's time, and the kernel takes a quarter. So we left handshakes and the pace of announcements alone. We think that the straight line to 6 to 9 cores was drawn through costs that do not grow:
with 21 users joining a second and 36 blocks a second, the same validators already used 0.42 core. The swarm has none of the live form's networking, no round trips, and no closing of probers' channels.

A restarted validator now reads its relays' prefix certificates from its directory. Before, each of the 40,000 would have cost it a pairing and every peer a signature.

## Left

- Claims are hedged after 0.6 s, which is less than a commit takes across three regions. So every relay opens a connection to a second validator at an epoch's end. Loopback does not show that.
- A wallet that cannot reach the ledger still tries every 1 to 5 s, by every route.
- The directory holds the ledger's read lock while it weighs all relays after a settlement.
