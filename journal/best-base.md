# Which snapshot an export begins at

## The problem

An export had up to three bases, and took the backup whenever it was given one. It [undid 1,595 blocks](bugs/bug-tools-3-export-ignores-own-disk.md) that its own disk had. It also held every replayed epoch in memory: 50 MB each at Driftway, and 1.8 GB for 6 hours. Witnesses that [keep all that no backup covers](witness-retention.md) make tails of days likely.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Only advise leaving out `--backup` | The flag for a loss would still undo the blocks. |
| The highest snapshot first | It is fastest. But an epoch whose certificate reached no witness is carried in the handover only if it was replayed, so exporters with and without disks could differ where they agree today. |
| **The backup, then the disk's newest whole snapshot or the first block, then the disk's newest** | **Kept.** The first that lacks nothing wins. Where the backup serves, the digest is what the last release gives. |

If all fall short, the best is the one that the witnesses vouch for, then the highest, then the one with the fewest shortfalls. A base that fails outright is judged by its snapshot's height, so that a declared loss never falls back past it.

## What we had wrong

- **An earlier base can pass where a later one rightly fails.** Stale files of copies are refused because they end before the backup. From the first block they would look whole. So every replay must reach the highest certified snapshot in any source, and the files must too.
- **`--declare-loss` cannot be refused whenever nothing is lacking.** A restart that passes over a rival restart needs it, with a whole export. It is refused only where the backup fell short and another base did not.

## Memory

Each time that an epoch settles, those whose certificates have been found are written to `data/epochs`. So about two stay in memory. A certificate for the same summary proves the epoch, so a wrong branch writes nothing wrong. The nullifiers of the whole tail are still held until the end. None of this was measured at Driftway's size.

## Cost

An export that falls short replays up to three times, and once more if the loss is declared.
