# Recovery: heal the plain case, and give every other one way out

## The problem

Each hard restore had its own repair inside the running validator: a replay of the log before a restart, a trail through one witness's copies, guests, and a note that let a restored disk vouch. Each had timers, and each left a case open. Seven rows of [the verdicts](bugs/verdicts.md) were losses or halts with no way on, or with one that declared a loss which had not happened. A halted validator said "catching up". And none of it could run in the seeded simulation, since backups, exports and the notes beside the key used real paths.

## The way out

`witness export-copies` writes a witness's copies, its final head and the keys that members left with it. `validator export --backup … --copies …` replays from a certified snapshot, offline. Then the network is restarted.

### When an export is whole

| Option | Verdict |
| --- | --- |
| Take the latest block at each fork | Block times come from leaders, whose clocks may be slow. It is kept only as the first guess. |
| Take blocks that over a third of the witnesses give | That is the rule of a running validator. It refuses a block that one surviving witness has, which an export must take. |
| Index every block, and then choose a path | A lying member can seal false blocks, and a write-off changes the hash chain. Both show only during execution. |
| **Replay a branch, and accept it if it has passed the final heads of a quorum. Otherwise try the next branch.** | **Kept.** Two quorums share an honest witness, so it needs no timer, and it does not matter who gave a block. |

Two more checks catch files that are honest and old. Some head must be at or after the snapshot, and no certificate that the validator was shown may be beyond the export.

A file says that its head is final, so a witness that has exported refuses to run on that log. We weighed letting it run, and refusing only a restart that is behind its head. But the restart may name other witnesses, and then nothing would stop it.

### Where the key to the copies is

| Option | Verdict |
| --- | --- |
| In the backup, sealed to each member's public key | It misses members that join later, and every log that begins later. |
| Derived from the ended log's key at a restart | Newcomers would need it from a peer, and retired members could read the new log. |
| **Each member seals it for itself, and sends those 60 bytes with each head** | **Kept.** It needs no new cipher. The witness saves it before it cosigns, so no confirmed block is without one. |

That is sent only from version 4. Before, an export needs the key from its own `data`, or from a backup that it made.

### The same digest everywhere

Exporters cannot "run together" to agree, so the result must follow from the files alone. A backup is therefore used even if the data folder is later, and an epoch counts as certified only if the copies have its certificate. An epoch that settled in the last few blocks is certified again, with the same root.

## One record, and one state machine

`Lifecycle` replaces `first-start`, `.exported` and `.declared`. Its transitions are pure, and the simulation runs them. Earlier notes are read, and win over the record, since an earlier release may have written last. An `.exported` that such a release wrote is kept up to date while the export holds, because that release can still be started, and voids only that file. It does not void an export that this release made. Only the witnesses' approval guards against that downgrade.

`Recovery` has what a validator has heard, what it has asked for and what is lost, and gives a `Phase`. `Facts` is gone. `Standing` keeps its 17 names, since scripts read them, but is only a phase's report. Any halt of over a minute becomes `needs_operator`, and names the way out.

A running validator now takes a returned block by one rule with no timer: more witnesses give it than may be faulty, or a quorum has given it or is behind it. That alone fixed trails 2, which the old rule caused by believing a lone witness after 5 s.

## What was deleted, and what that costs

`rebuild.rs`, `trail.rs`, `witnessed.rs`, guests, the witnesses' poll for an ended log, and 7 timers. These cases healed by themselves, and now halt until a restart:

- Every disk is from before a restart, and lacks an epoch or notes from the old log's end.
- Only one witness has some confirmed blocks, as after most were replaced and switched off.
- Only witnesses that no known list names have some.

An export from restored disks alone, which are level with each other, now records a loss. With the witnesses' copies it records none.

## What was kept

- **Write-offs.** Version 3 needs every member's pledge, so they cannot go while it runs. They also heal the commonest restore of a quorum with no operator.
- **The second start on a torn disk.** Choosing a whole snapshot before the engine starts would send a validator back to an old snapshot for one damaged file that its peers have. An export does choose first.

## Results

The simulation runs the real backup, restore, export, ceremony rule and record. It leaves out the ceremony's messages and the witnesses' files on disk, which one test on the real programs covers.

All 125 orders of three from start, backup, restore, export and restart lose nothing, on one seed. The quick set runs 25 of them, which have every order of two. A backup is renewed whenever it would be two restarts old.

Ten tests on real processes moved to virtual time, in `way_out.rs`, where each takes about 10 s of one busy core. One test sets the clocks back after a dropped branch, but does not assert that the export had to try a second branch. Only a unit test shows that order.

## Three faults that an outside test found meanwhile

- **A backup without a lost epoch healed nobody.** The restored validator waited for empty peers to send that epoch, and withheld its snapshot from them meanwhile. An epoch that is declared lost now holds nothing up. For any other, a peer that has not got so far within a minute no longer counts.
- **`/health` named a block where a file was lacking.** It now names the file for which the snapshot was passed over.
- **`verify` called lost rows pruned.** Pruning leaves no hole, so a hole is now a loss. Lost rows with none before them still look pruned. To tell those apart takes a new request.

## A second restart from the same files

An outside test restarted a network, confirmed more payments, lost every validator, and restarted again from the same backup and files. The witnesses withheld their approval, but cosigned the rival log, and 53 of 191 payments were lost with no word. We had taken the approval for a guard, and it only decides whether nodes follow. A witness now refuses to run on a restart that passes over a log which it has cosigned, unless that restart declares a loss. The same test exported old disks with no copies, and lost payments likewise, so a witness also refuses a restart that begins before its head. One that was only a block ahead of the others, and gave no file, must then be emptied. A plan that names other witnesses is stopped [by the validators](forgetful-witnesses.md).

## The ended log's key, for those who join

A backup from before a restart needs the ended log's copies, and only that log's members could decrypt them. Once their keys were gone, its last epochs and notes had to be declared lost.

| Option | Verdict |
| --- | --- |
| Put the key in the handover | That file holds no secret, and is passed around. |
| Put it in a notice, inside the new log's first copies | A witness keeps the copies of only `f + 1` members, which may never include a lone survivor's. |
| **An exporter keeps it, and leaves it with the witnesses under the new log's key** | **Kept.** It follows the member's own sealed key, in 120 of the 128 bytes that witnesses already store. |

A lying member can leave a false key, so an export takes the one that opens the most copies. A witness keeps the longer entry when a member that has lost its disk sends the shorter.

## Restarts that nodes did not follow

Nodes follow a restart only if the witnesses that the last era names approve it.

- **A witness was replaced on the first day.** Era 0 waited a day before it named new witnesses, from the time when a genesis could name none. An era 0 that names some now ends as soon as they change.
- **The ceremony was repeated.** A witness approves one restart of an era, since a node that has followed the first cannot go back. It is now bound only once it has shown that approval to a validator. And a survivor that has been started on the first restart refuses a second ceremony, and says to export from the first, which nodes do follow. A founder that was given the handover and never exported cannot tell.

An export that fails for a missing file, an empty disk or want of the key has learnt nothing against another's handover, so it no longer bars its founder. One that finds a shortfall, or is killed, still does.

## What is left

- A backup does not serve across two restarts, unless the log between them settled nothing, or its folder survives. That log's handover and founding file would have to be kept somewhere.
- An export holds each replayed epoch in memory until its end, about 50 MB each at Driftway's size. Its time was not measured at that size.
- With witnesses still on a99c1319, only a backup's maker can export from it.
- A final block of which only the votes are left still halts the log. An operator can end that with no loss, but nothing ends it unaided.
