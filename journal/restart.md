# Restarting a network that has lost its quorum

## The problem

Changing the committee takes a block, and a block takes a quorum. So two of four validators lost for good ended the network, with every
user's credit in it. The genesis could already name a snapshot to start from, but that gave a *different* network: every receipt, note
and wallet names the network's id, so all were void. And the newest snapshot is up to an epoch old, so saved receipts would be lost.

## What state to restart from

| Option | Loses | |
| --- | --- | --- |
| The newest certified snapshot | Up to ten minutes of acknowledged receipts, and an epoch | Breaks promises 1 and 3 |
| Survivors sign a new snapshot | | They cannot: the key's threshold is the quorum that is gone |
| Ask running survivors for their state, once nothing has moved for a while | Whatever a slow disk had not replayed yet | A timeout would decide what is kept |
| **Replay a stopped survivor's disk to its last final block** | Nothing that was certified | Chosen |

A validator signs a checkpoint only once the block and its batches are durable, and a certificate takes `n − f` signers. So any `f + 1`
disks include one with every certified block. The replay shares one function with the executor, so the two cannot drift apart.

Two details took thought. An epoch can have *settled* in the last blocks with no certificate yet, or none on this disk. Stopping the
replay before it would lose later receipts, so the handover carries it and the new committee certifies it. And survivors may start from
different snapshots, with different marks of notes still in memory. The export files them all, so equal logs give equal bytes, and the
ceremony's own check that all founders have the same plan then checks their exports against each other.

## What happens to the keys

With fewer than a quorum of shares the network's key and the mint's are gone, or are in hostile hands. Either way they must be replaced.
That leaves users' notes, which the old mint signed.

| Option | For | Against |
| --- | --- | --- |
| Accept the old mint's notes too | Wallets need do nothing | The old committee could print money in the new network. A cap on old notes turns that into a race with their honest holders. Mixed batches also defeat batch verification. |
| Exchange old notes for new within a window | The printing ends | Until then it is the same race, and it is a new transaction and a new wallet state |
| **Let the new mint sign again whatever was paid for** | The old mint's keys are worth nothing. No new mechanism. | Each wallet is read back once, which shows validators its notes together |

The third was there all along. The ledger records every blinded note that was paid for, so that a seed phrase can restore a wallet, and
a nullifier names the note's key and not its signature. A wallet that sees a new genesis just treats its own file as lost. We had
planned on the first option, and dropped it on seeing that.

It works only if blinded points, receipts and keys stay the same, so the **network's id survives a restart**, and a second name, the
genesis's hash, says which keys are meant. Consensus votes, invitations and wallets' files use the hash. Votes must: survivors keep
their identity keys, and their old votes would otherwise count in the new log. Invitations must too, or any relay could hand a newcomer
a made-up restart.

The price is that a user's signatures are valid on both sides. If the old committee comes back, it can run a ledger of its own with
copies of users' receipts, which nobody who has the new file believes.

## Who tells the nodes

We wanted nodes to follow a restart by themselves, on the signatures of more than a third of the last committee. But a client does not
know that committee, only one key. And a third that could redirect every client whenever it liked would be a cheaper capture than any
that we had just closed. So a restart is a decision of people, and each node is given the new file.

## Trying it

Besides the end-to-end test, we restarted a live network twice in a row, in two runs: 10 s epochs, three relays, five probers, and
three clients under load, one of them cut off from all validators. Each time all four validators were killed at once, two were replaced,
and the two lost ones came back with the old file. In the second run a generation of notes lasted 40 s.

| | Over the four restarts |
| --- | --- |
| The four validators' exports | The same digest every time |
| From starting the new validators to all being healthy | 1.1 to 2.6 s |
| From restarting a client to its first download | 1 to 9 s |
| Each wallet's loss, beyond what it signed for | 3 to 5 MB, the size of a few fees for channels and passes |
| Epochs in which no relay had a score | One after each restart, and once two |
| Saved totals that went back, or epochs that changed | None |

## Limits

- With a third of the disks or fewer, or a liar among the survivors, the handover may be short or false. Comparing digests shows that
  survivors differ, but not who is right.
- The old key still verifies the epochs that it settled. An old quorum could forge another version of one for a validator that is
  fetching history. `tollgate verify` would show it, because each epoch names the root of the one before.
- Two groups of survivors can each make a restart. Users choose between the files.
- It was tested at a devnet's size. The export replays at most two snapshots' worth of log, on one core.
