# When a validator may set its log aside

## The problem

Commonware's actors panic on any storage error. We decided what to do by looking for 19 words in the panic's text, so any panic that said "missing" or "replay" moved the
consensus log aside, logic bugs included. A bug strikes all validators at once. If all of them set their logs aside, the blocks since the last snapshot are in nobody's working copy.

## Options

| Option | Why not |
| --- | --- |
| Set the log aside if the same failure comes twice | A deterministic bug comes twice. |
| Set it aside once peers are seen to go on without this validator | Safe, but waits for ever when the network needs this vote, as after a power cut with one member dead. |
| Watch for errors in a wrapper round the storage | Checksums are verified above that layer. |
| **Read every record back, with typed errors** | |

The scrub runs at each start and after a panic. Errors that we get as values are classified by type. A panic that the scrub does not explain stops the validator, with its log in place.

## Does it find all damage?

We overwrote 1 to 24 random 4 KiB blocks of a stopped validator's files, and started it again in a running network of four.

| Scrub | Restarts | Set aside | Needed nothing | Stopped, unexplained |
| --- | --- | --- | --- | --- |
| Archives and journals, after a panic | 128 | 98 | 22 | 8 |
| The same, at the start too | 192 | 150 | 29 | 13 |
| And the headers of metadata files | 256 | 220 | 36 | 0 |

Our guess after the first row was that opening a damaged store repairs it and destroys the evidence. The second row shows that it was wrong: the damage was in metadata files that we did not open.
The scrub at the start stayed, since it finds old damage before the validator votes.

The scrub knows how the marshal names its partitions. If an upgrade changes that, damage there will stop the validator instead of being mended, which is the safe way to fail.
