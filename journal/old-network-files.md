# When every validator in a network file has left

## The problem

After all four founders had been replaced, running relays and clients carried on. `wallet balance`, `verify`, a relay that had been off, and a
relay or validator that had lost its data folder all failed with the first network file. Running nodes did learn the new addresses, but kept
them in their own data folders, where nothing else looked.

## What can work

A machine that has heard nothing since its last validator left has no information, and no protocol changes that. So there are two cases.

**Something on the machine was running.** It now writes the list beside the network file, where every reader of that file finds it. We did
not rewrite `network.toml` itself: it may be shared, read-only or checksummed, and it holds the trust root. The list names the file that it
replaces by a digest, so an operator's edit overrules it. It replaces the file's list and is not added to it, or a relay would announce its
address to an evicted founder at every start.

**Nothing was running.** Only something that outlives the validators can help.

| Option | |
| --- | --- |
| Ask other relays that it once met | At 5% churn an hour, nearly all are gone in three days. Replacing every validator takes far longer. Relays also withhold validators' addresses from their users. |
| Retired validators keep answering with a forwarding address | It asks a service for ever of exactly those who have left, or were evicted. |
| Reuse the founders' host names | Connections are pinned to a validator's id, so a name cannot pass to a successor. |
| **Seeds: names in the file that someone keeps pointed at any sitting validator** | Chosen. Bitcoin and Ethereum bootstrap the same way. |

A seed cannot forge the ledger's answers, but a false validator would be told relays' addresses. At first an endpoint needed a majority of
the seeds, or over a third of the validators who answered. We knew that someone on a node's path could answer for the seeds, and reckoned that it
could cut the node off anyway. That was wrong: [three seconds on the path captured a relay for good](ledger-attacks.md#false-validators).

So the validators now certify their list in every epoch, and seeds only say where to ask for it.
