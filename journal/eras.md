# Eras: new keys for each committee

**The problem.** Resharing kept one secret for ever, so any past quorum could forge ([K13](bugs/bug-k13-past-keys.md)). A restart did change the keys, but nothing vouched for them: every user was stranded behind "the sealed request does not open" until someone sent her a file.
Both need the same thing, a chain of keys that nodes follow. [The manual](../docs/design/validators.md#eras) says how it works.

## When the new keys take over

| Option | Why not |
| --- | --- |
| Log the certificate once the keys are dealt, and switch at the term's end | Whoever sees it early retires the old key a term too soon. And if the handover is called off, the next one is a second successor. |
| Switch at the block that carries the certificate | Simplex changes its voters only between terms |
| Have both keys sign the link | The new key's word adds nothing: a forger makes its own |
| **Seat the new members at the term's end, and make their first block carry the certificate** | Chosen. The old key signs one successor, when nothing can undo it. No block follows until any node can check it. |

The price is that the old quorum must live for one more round trip after its last block. If it dies just then, the log waits for it, as it would have a block earlier.

There are two rounds of dealing. The first reshares the lasting key, and keeps the old rule that a newcomer accepts only when it has caught up. In the second the nominees deal to each other, so no leaver sees any of the new secret.

## Old summaries

Signing them again on request needs a live quorum, and gives an epoch two certificates. So each era holds a Merkle root over all earlier epochs, and a summary comes with its path. That also carries summaries from before restarts and from format 1.

## Restarts

With no quorum the old key cannot sign. The rule is the one that already made a restart safe: over a third of the last members, so one honest. Alone that would let two of four fork the network for everyone, so a quorum of the era's witnesses must approve too. Each approves once, and then refuses the old log.
That is why an era names its witnesses, and why a new list begins one.

Heights begin again at a restart, and every store that is keyed by them is keyed by the log too. Moving a running relay or client from one log to the next touched every task, so the program starts its node again in the same process.

An invitation names its writer's newest era, but that only decides between rivals. Trusting it outright would let any invitation's author take a newcomer's credit.

## Traps

- Any certificate from beyond its disk holds up a validator's cold start. With a retired key's, that would be a switch for stopping the network. So only the present key's counts, or a proven later era.
- A batch of transactions can carry a certificate from an era that its receiver has not reached. It must wait, and not be called invalid.
- An era's nullifiers are merged into one file, which ends at the very epoch that the older snapshot had flushed. Pruning took it for a leftover, and deleted it on every validator. The upgrade's tests found that, since an upgrade ends a period too.
- Notes are signed only by the era in which they were paid for. Otherwise one purchase could be signed by the next era's mint, which cannot see what it signs.
- If the first appointment of witnesses ended era 0, every new network would change its keys in its first seconds. It waits a day.

## What retired keys can still do

- **A node that has been off since a committee sat, and hears only from that committee's keys, can be led onto a false chain.** It takes a quorum of their identity keys, or over a third of them and a quorum of that era's witnesses.
  One honest route makes it stop and say so. This is the long-range attack on proof of stake, and a newer invitation or network file ends it.
- A quorum of any past committee can compute tags and the directory's secret. On a network founded in format 1 the lasting key is era 0's, so it can also pose as the founders to a node that knows only the genesis.
- Era 0 names no witnesses, so until era 1 over a third of the founders can declare a restart to nodes that hear nobody else.
- A restart with too few approvals is followed only by those who are given its network file.
- A retired quorum can forge a channel to a relay that is cut off from the ledger, for one channel's life after the change.
- The last leader of an era can choose between two beacons for one epoch, since either key might sign it.

## What is left

[The limits](../docs/threat-model.md#attacks-on-the-validators). The first is inherent: the founders' keys and files can always run a second history for a reader who has only the genesis.
Tags and the directory's secret were first signed with era 0's own key, so every later committee could pose as the founders too. A founding now makes a ninth key for them.
It goes at the end of the genesis's `mint`, since a new field would change the hash of every genesis in format 1. Those networks keep the old key: another would change every tag, and with it every relay's score.
