# A witness that has forgotten does not vouch

## The problem

An outside test emptied witnesses together with the validators, and restored a backup. The empty witnesses said "I have cosigned nothing", which counted towards the quorum that shows where the log ends. In 5 runs of 5 the validators went on from an old block, or exported it, and confirmed payments were gone with `/health` at 200. Two emptied witnesses were enough, if a third lagged and the fourth was away.

A restart had the same fault by another way. Witnesses refuse to run on a restart that undoes what they have cosigned, but a plan that named new ones never asked them.

## How a witness knows that it knows

An empty folder looks the same whether the witness is new or has lost its disk.

| Option | Verdict |
| --- | --- |
| No witness without a head counts | A power cut between an appointment and the first cosignature would halt for good, and so would a restart whose log never began. |
| It counts if the validator has seen no cosignature from that list | A backup from before the appointment has seen none either. |
| A note beside the key says that it has cosigned | The key is what comes back from a backup, and the note does not. |
| **`witness init` makes the data folder together with the key, with a note in it** | **Kept.** Losing the folder loses the note. A folder with a head of any log counts too, so older witnesses need no step. |

A witness that knows it has cosigned nothing sends a cosignature on the log's origin, and an empty one sends none. That needs no new message, and a99c1319's witnesses read as empty until they have a head.

An empty witness could launder an old disk by taking a head from it. So a validator offers none to a witness that is empty or behind until it knows where the log ends.

Empty witnesses still count in two places: before a log's first block, where the founder's own record decides, and when a network that has none appoints its first. We also let them count when an operator named them in place of others. An outside test then restored a backup from before a replacement, with the new witnesses emptied and still named in `validator.toml`, and lost all 34 payments. Such a list now counts only its witnesses that know, so a cold start waits for replacements that were not made by `witness init`.

## Who is enough

`Tally` judges for running validators and for exports. With `n` witnesses of which `f` may be faulty, it takes `n - f` that know. If every witness has answered, `f + 1` that know are enough, since they share one with any quorum, and the forgetful ones are the faults. We first meant to let `f` empty witnesses count always, as before. That loses payments with one empty, one old, one lagging and one away, so an empty witness now never stands in for an absent one. The cost is that a cold start with one empty and one absent witness of four waits.

An old disk can be told in one case. A quorum has cosigned the validator's snapshot, so at most `f` witnesses can be behind it. If more say so, none of those counts.

## A plan that names new witnesses

A restart that declares no loss gets no first block until the last era's witnesses have testified on it, by the same tally. A witness that runs with that network file has passed its own refusals. We did not use their approvals, since an empty witness gives one too. If the log before never had a block, its restart is checked as well, or two restarts in a row would pass over the refusal.

The cost is that a network whose witnesses are gone for good must declare a possible loss, though the validators' disks may be whole. Nothing else can show that they are.

## What cannot be told

- Empty and old disks on over a third of the witnesses together, if the old ones are no older than the validators' own. Two empty, one old and one that lags lost payments in an outside test, since all four had answered. Only a relay's or a client's later head stops that.
- Images of the founders from before a log's first block, with emptied witnesses. After a restart that declared no loss, that is told only if the last witnesses are among those emptied.
- A backup from before a network's first witnesses, if those are all emptied.
- Operators who appoint new witnesses to get restored validators going.
