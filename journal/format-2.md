# Format 2: carrying a validator's disk over from e217baac

## The problem

This round changes the ledger's rules, its state, and what validators send each other. What e217baac stored must open whole, and no
code may stay only so that old programs run.

A validator's disk is a snapshot and the blocks after it. The newest receipts are only in those blocks, and only version 1's rules can
replay them. So something must still know those rules at the moment of the upgrade.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| A frozen copy of version 1's ledger inside the new program | About 10,000 lines that never change, for ever | No. It is a second ledger to keep building. |
| The rolling switch of [upgrades](upgrades.md) | Every old rule and message stays, behind a test of the version | No. The mint and settlement are to be replaced, and both would stay twice. |
| Go on with the same consensus log | The engine must still read old blocks and votes, and old and new validators could exchange them | No |
| A [restart](restart.md) with a new ceremony | New keys and a new network file, so every invitation and passive client is stranded | No |
| **The old program exports; the new one converts, and begins a new log with the same keys** | One more step for operators, and heights begin again | Chosen |

The old program already is a frozen copy of version 1, and every operator has it. Its `validator export` replays the disk to its end.
The new program then needs only to read one state. The first version of the whole upgrade was 340 lines.

## Why nothing certified is lost

A validator converts only the export that its own disk gave since it last ran. The founding file names the digest of the converted
state, and the new log needs a quorum with the same file. That quorum shares an honest member with the quorum behind any old
certificate, and that member's disk had the block. Votes, lists and snapshots have new signing domains, so nothing from the old log
counts in the new one, though the keys are the same.

The converted state must be the same on every validator. So a conversion may not read anything that validators prune at different times.

The engine's folder moves last. The old program refuses the new founding file, and the new one refuses the old engine's folder, so
neither runs on a disk that is half upgraded.

## What we guessed wrong

- **That heights could go on counting.** The consensus library wants its first block at height 0. An offset would have had to be added and
  taken off wherever a height crosses the engine's edge. Heights begin again, as after a restart, and checkpoints are compared by
  version first (`Checkpoint::rank`).
- **That validators which are stopped together have the same last block.** One may be a block ahead. Letting all of them run
  again only makes more blocks. Fewer than a quorum can exchange blocks and cannot make any, so `scripts/upgrade-devnet` runs them in pairs.
- **That a restarted network was the same case.** Its validators took the upgrade's export for a second export of the network before,
  and refused to start. Only the fixture with a restart in its past showed that.

## The tests

Since then, the conversion has [frozen layouts, and leads to version 3](retiring-version-2.md).

`crates/tollgate/tests/archives` has two devnets that e217baac wrote, each 0.8 MB or less. Every node was killed in mid-epoch, after a fifth
validator had joined, with one validator some blocks behind and 1 MB of receipts that no ledger had seen. The tests compare every old
epoch's JSON, saved totals, a wallet, a bare phrase and an unused invitation. Another kills the upgrade at each of its syncs in turn.
