# Retiring version 2, and freezing the old formats

## The problem

37 branches in nine crates tested for version 3, only so that c20f3a7e's programs could run beside ours. Version 4 would have made three
sets of rules. And the reader of format 1 decoded with today's `Scorer`, `Probes` and `Earnings`, so a change to any of them would have
changed how old bytes are read. Only e217baac had archived networks: nothing would have noticed damage to the two later releases' disks.

A disk of version 2 is a snapshot and the blocks after it, and only version 2's rules can replay those.

## How a network leaves version 2

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep version 2's rules | Every branch stays, and each later change must respect it | No |
| Only by way of a99c1319, which switches it | No code. But that program must be kept and run for some epochs. | Documented, as the way with no halt |
| A new log with the same keys, [as for format 1](format-2.md) | Heights begin again. Since version 2, witnesses, relays and lists remember heights, and would see a rollback. | No; reasoned, not built |
| The same log, with the exported state put in at its height | The engine's state after each block depends on the ledger's nominees, and a snapshot needs a quorum's seal | No; reasoned, not built |
| Any restart raises the version to 3 | A network that a99c1319 restarted at version 2 would be replayed by other rules than it ran by | No |
| **Export by the old program, convert, and [restart](restart.md)** | One key ceremony. Passes are bought again. | Chosen |

The objection to a restart in format 1 was that it stranded clients and invitations. Since [eras](eras.md) it does not: with only the validators and
witnesses given the new file, relays, clients, an unused invitation and a bare phrase all followed. The conversion is about 100 lines. It writes a new
handover, so the restart names a state of version 3 and nothing is ambiguous. It moves the validator's note of its export to the new digest, so the
ceremony's checks hold as they are. It does not touch the data folder.

## Frozen layouts

| Option | Verdict |
| --- | --- |
| Decode with today's types, and let a fixture fail | What we had. The failure comes to whoever changes the scorer, who must then write the old reader. |
| Frozen types, converted to today's | The conversion needs every part's private fields, and changes with each of them |
| **Bytes to bytes: format 1 to version 2, and that to version 3** | Chosen. Only the reader of version 3 knows today's types. |

Version 2 to 3 changes two bytes and adds 12, so it decodes only the checkpoint and the count of signals. For all three archives of format 1, the chain's
result was compared with a99c1319's own conversion (10 to 23 kB). They differ in just those 14 bytes. A conversion holds the snapshot's bytes in memory,
up to three times; that was not measured on a large ledger.

Version 3's bytes are guarded by a test that replays an archived disk from its older snapshot, through a settlement, and compares the export's digest with
the one that a99c1319 printed. It takes 0.5 s.

## A log that began under version 2

Its first blocks can no longer be executed. So an empty disk starts as a placeholder and waits for a peer's snapshot, as after format 1.

A disk whose snapshots are all of version 2 means one of two things. The network is still at version 2, and the operator must be told. Or the disk is old:
a backup, or one that was stopped in the half epoch between the switch and the next snapshot. The validator asks its peers for a checkpoint, for 5 s. If that
is of a later version it passes over its snapshots and catches up. Otherwise it exits, names the step, and has changed no file. The snapshots are never deleted
for this: if every validator did so in that half epoch, no program could replay the log. If all are stopped in it, a99c1319 must run them a little longer.

## What we guessed wrong

- **That such a disk could always be refused.** The first version did. That broke the rule that an old disk catches up, and made the half epoch a step.
- **That versions still rise by one.** Format 1 now leads straight to 3, and `verify` called that a broken rule. Both archives' tests failed on it.
- **That the ledger could assert its version.** The only test that a transaction stays out of the log before its version runs a ledger labelled 0, and counts up
  through 2. So the validator keeps version 2 from the ledger, where a state is loaded.

## The tests

There are three new archives of 1.3 to 2.2 MB: c20f3a7e's, a99c1319's, and one that began under the first and switched under the second. Each was killed in mid-epoch, with
notes, open channels, 1 MB of unclaimed receipts, held pay, a gift and an invitation. Opening one takes about 50 s, nearly all of it waiting for three epochs.

CI now rolls a devnet from a99c1319, in place of a patch that made up a version and was only checked to apply. A roll takes 5 minutes, and runs beside the tests.
Building a99c1319 at `opt-level=1` took 23 CPU-minutes, and 3 minutes on a busy 32-core machine; it runs beside the lints and the tests' build. Sharing the
dependencies' build would save some of that CPU, but Cargo's lock would make the two builds take turns. That was not tried.
