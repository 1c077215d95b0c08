# Backups: a certified base for the witnesses' copies

## The problem

The manual said not to back up a validator's `data`. But witnesses keep only 4 GB of blocks, and no snapshot. A review of the open bugs put that at seven epochs of Driftway's load. After that, losing every validator's disk lost the ledger. And a copy of a running validator's folder is [torn](torn-disks.md).

## The options

Only the last was built. The verdicts on the others are reasoned.

| Option | Verdict |
| --- | --- |
| Witnesses keep snapshots too | About 4 GB an epoch and 270 GB of notes a year for each, at Driftway's size. They are meant to be small. |
| Tell operators to use file system snapshots | Not every machine has them, and nothing checks the result. It also restores old votes. |
| One archive file | Each run would write up to 50 GB of history again. |
| A folder laid out like `data` | The same name can have other content after a restart, so a killed run could spoil the former backup. |
| The running validator writes the backup, or serves it | It saves loading the ledger twice. But a slow backup disk would be inside the validator, and a stopped one could not be backed up. |
| **A command that copies certified files into parts named for their content, and replaces one manifest last** | **Kept** |

The snapshot's certificate decides what a backup must have: its ledger lists each epoch's root, and its catalogue each file of notes. A backup checks each file as it copies it, and a restore checks all again before it writes to `data`. So any validator's backup serves any other. Only the saved secrets are sealed to one key, and a quorum of that time's members signs those again.

A backup refuses to replace a later one. Otherwise a timer on a restored validator would destroy the only good copy.

## What we had wrong

- **The first design had no engine files.** But the engine goes on from a snapshot only once a peer has given it a finalization at or before that block, and with every disk lost no peer has one. The witnesses' copy of the next block would do, unless that block became final through a later one, or the log ended at the snapshot. So a backup has the last term of blocks, checked by their hash chain and their votes. A restore leaves them where the engine keeps salvaged blocks.
- **A backup does not always serve another validator.** The key to the witnesses' copies follows from one of those secrets. An outside test replaced two of four members after a backup, destroyed every disk, and restored it on a member that had not made it. All stayed `rolled_back`, and said that the copies might not reach back, which sends an operator on to declare a loss. Restored on its maker, a backup healed even after three of four were replaced. `/health` now names this cause. An ended log has no quorum, so a backup from before a restart also heals only on its maker: on another member, all halted as `incomplete`. If the maker's key is gone too, the backup's later blocks cannot be read. Sealing the secret to every member would narrow that, and is not built.
- **A backup could be of no use from the start.** An outside test appointed an upgraded network's first witnesses, and backed up at once, as the manual said. That took the last snapshot, of block 30, and the copies began at block 41. A restore then had to give up a confirmed payment. A backup now fails if its snapshot has no witnesses and the validator's files name some, and warns if they name none. A snapshot at the appointment would shorten the wait, but released validators would not certify it.
- **The start's survey of snapshots cannot be reused.** It deletes unfinished ones, and the running validator may be writing one.

## When keys are lost too

A restart needs the exports of over a third of the members, and counted only disks that had voted. A restored one has not, so a restart from backups had to declare a loss that had not happened. A disk now also counts once it has heard a quorum of witnesses, and has reached their height. It then has every block that was confirmed before their testimony, and any later one was voted for by a quorum of other disks.

In one run, all four disks were destroyed and only two validators were restored. After 10 minutes both stood at the witnesses' block, 229, and the first exported it. The second refused, since it knew of block 230. By reading, that was the mark in `/dev/shm` of a block that it had executed and no witness had cosigned. The ceremony was not held in that run. `a_restored_disk_that_is_level_with_the_witnesses_counts_as_a_survivor` holds it, with one restored disk and one that survived.

## The alerts

A witness cannot know of backups, and a validator cannot know how far copies reach without a new message. So each exports its own height, and Prometheus compares them. An operator who scrapes no witness still gets the alerts for a missing backup, and for one over an hour old.

## Results

`one_backup_and_the_witnesses_bring_back_every_payment_after_every_disk_is_lost_under_load` empties the witnesses one by one, so that their copies begin late. Under payments and downloads it then destroys every validator's disk twice. From a backup that is too old, validators and witnesses halt and ask for a later one. From a later one, on one validator, every payment and epoch comes back.

One run on the real programs let the copies roll over by themselves. It had 5 s epochs, `max_copy_bytes = 0`, about 9 payments a second and a stream of downloads, on a busy machine and an unoptimised build.

| | |
| --- | --- |
| When every validator was killed and wiped | Block 29,566; 9,587 payments; 209 epochs |
| The witnesses' oldest copies | Blocks 14,530 to 14,606 |
| The backup, restored on one validator | Block 29,095; 213 files, 1.4 MB |
| A backup, every 30 s | 7 or 8 new files in about 0.1 to 0.2 s |
| The restore | 1.2 s, and all four voted after 20 s |
| Lost | No payment and no epoch. `verify` passed. |

## Cost, and what is left

- Each run loads the ledger, to read the epochs' roots. That is as much memory as the validator's own. It was not measured at Driftway's size.
- An outside test restored each `validator.toml` from before a change of witnesses, which silently appointed the old ones again. A restore now leaves that setting out.
- A plain run used to trust the size of files that it had copied, and an outside test found it reporting success over a rotten one. It now reads a sample of 512 MiB, which is all of a small backup. In one of 50 GB, rot lasts 16 hours on average (a model). `--check` reads everything.
- The systemd units were only parsed by `systemd-analyze verify`, and never run.
- With too few keys left for a quorum, restored validators must run for 10 minutes before witnesses give their blocks back, and can export only then. An export straight from a backup and the witnesses' files has [since replaced that](recovery.md), and any member can now decrypt the copies.
