# Witnesses are the default

## The problem

A plan that did not mention witnesses founded a network, with a warning. An outside test then restored its validators with fresh shared memory. A confirmed 5 GB became 0, while `/health` and `verify` passed ([known 2](bugs/bug-known-2-no-witnesses-fork.md)).

Three guards stood in for witnesses: a high-water mark in `/dev/shm`, a wait for most relays or probers (`awaiting_bonded`), and `--resume-at` to end that wait. They could not close the fork, and they halted honest networks ([heals 3](bugs/bug-heals-3-lost-mark.md)).

## What was built

- **A plan must have `witnesses`.** `[]` founds a test network. A restart's plan may leave the line out only if the stopped network had opted out.
- **An older network without witnesses gets no vote, and its validators exit,** until `validator.toml` names some or has `[]`.
- **The three guards are gone.** A cold start waits for a quorum of its witnesses, and listens for 6 s. A later certificate stops it, whoever shows it.

## Choices

### How a validator knows that the founders opted out

| Option | Result |
| --- | --- |
| The genesis has version 4 or later (chosen) | Only a program that demands the choice writes such a genesis. It adds no field, and survives the loss of `data` and a network file that was made from an invitation. An older network that restarts with `[]` needs the line in `validator.toml` too, and `found` says so. |
| `witnesses = []` in `network.toml` | Not built. Files that are derived from it lack the line. |
| A note in `data` | Not built. It is lost with the disk. |

### When an older network is refused

The files cannot tell. Witnesses may have been appointed in the log by other operators, even after this disk's last snapshot. So the refusal is a standing: the validator does not vote, catches up, and exits once it is at the end of the log with none appointed. Alone, that takes 5 s. A validator with an empty disk waits for the log instead.

### An empty list has two meanings

`witnesses = []` in `validator.toml` already dismissed every witness, and now also opts out. A backup of the opt-out would have dismissed the witnesses that had just healed it. So `[]` dismisses only where the plan named witnesses, since only there is it never needed as an opt-out. Refusing every dismissal was rejected, because the manual documents it. The cost is that a network which began without witnesses can replace them, and can drop them only by a restart.

### How long a cold start listens

The engine's own wait is 3 s, and it skips that before the first block. A relay calls every 4 s during a halt. So with no timer, a running relay's later head would have raced the first vote. These figures were read from the code.

| Option | Result |
| --- | --- |
| No timer | Not run, for that reason |
| 6 s at every cold start (chosen) | Recovery from a power cut takes 6 s, where it took 3 s with most relays calling, and 60 s without |
| 15 s before an unwitnessed restart's first block (chosen) | The ceremony's files may be a backup, which only the mark could tell. The outside test for [operator 4](bugs/bug-operator-4-restored-first-start.md) pauses its relay for 10 s. |

**What is given up.** If a quorum of the witnesses is restored with the validators, a relay must call within 6 s, where it had 60. An export no longer learns from the mark that its disk is old, just as after a reboot before.

### Witnesses in the genesis (J84): not built

A version 4 genesis could have the field without touching stored networks. But released clients and relays refuse unknown fields in a genesis, and may stay one version behind. None of them could then join a newly founded network. So J84 stays open. For the same reason a handover does not show era 0's witnesses, so each survivor notes at its export whether its files name any.

## Wrong guesses

- We took the wait for every member to serve only networks without witnesses. `no_procedure_loses_anything_after_a_newcomer_joins` failed without it: disks from before a dismissal, beside a file with `[]`, skipped their witnesses and voted. A validator that would dismiss witnesses whom it has not heard now waits for every member.
- We meant to refuse every restart plan without the line. Scripts that restart test networks leave it out, and those networks have made their choice.
- We meant to delete the plan's `turn_ms`, `audit_ms` and `starter_bps`. Outside checks still write them.
