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

Empty witnesses still count in two places, once all have answered: before a log's first block, where the founder's own record decides, and when a network that has none appoints its first. We also let them count when an operator named them in place of others. An outside test then restored a backup from before a replacement, with the new witnesses emptied and still named in `validator.toml`, and lost all 34 payments. Such a list now counts only its witnesses that know, so a cold start waits for replacements that were not made by `witness init`.

## Who is enough

`Tally` judges for running validators and for exports. With `n` witnesses of which `f` may be faulty, it takes `n - f` that know.

| Rule | Verdict |
| --- | --- |
| `f` empty witnesses always count | It loses payments with one empty, one old, one lagging and one away. |
| If every witness has answered, `f + 1` that know are enough, since the empty ones are the faults | This was built first. An outside test then lost payments with two empty, one old and one lagging, and with seven witnesses too. Our wrong guess was that the empty ones are *all* the faults. Two of four that say so show that the bound is exceeded, and whatever emptied them may have rolled back the rest. |
| **Only `n - f` that know** | **Kept.** At most `f` of them lagged, so a silent loss takes `n - 2f`, which is over `f`, with old disks or lying. No number of empty ones adds to that. |

The cost falls on a cold start with over `f` witnesses empty or away, which halts even if the rest have everything. Validators that are running still refill any number of them. If no validator was restored, operators replace the empty ones. Otherwise they restart with a declared loss, which replays every block that any witness has, so it drops nothing that the older rule kept. With three witnesses or fewer, `f` is 0, and one empty disk at a cold start is enough for that halt.

An old disk can be told in one case. A quorum has cosigned the validator's snapshot, so at most `f` witnesses can be behind it. If more say so, none of those counts.

## A plan that names new witnesses

A restart that declares no loss gets no first block until the last era's witnesses have testified on it, by the same tally. A witness that runs with that network file has passed its own refusals. We did not use their approvals, since an empty witness gives one too. If the log before never had a block, its restart is checked as well, or two restarts in a row would pass over the refusal.

The cost is that a network whose witnesses are gone for good must declare a possible loss, though the validators' disks may be whole. Nothing else can show that they are.

## Founders that go back to before the first block

An outside test restarted a network with new witnesses, made payments, put back the founders' images from the ceremony, and emptied the new witnesses. That looked like the log's first start, so it began again. The last witnesses were whole and running, and knew nothing of the new log.

| Option | Verdict |
| --- | --- |
| Empty witnesses never count before a restart's first block | A restart after witnesses lost their disks names those very witnesses, and would halt after its ceremony. And it misses new witnesses that go back to the folders that `witness init` made. |
| A founder's record expires | Founders may take any time to gather, and an image may be minutes old. |
| Offer the last witnesses a head, and do not wait | They may be stopped as soon as the first block is seen. |
| Count no cosignature until the last witnesses have a head | A later restore from before the first snapshot would need them again, long after they are gone. |
| **No founder names the plan's witnesses in a block until a quorum of the last ones has a head of the new log** | **Kept.** Nothing is confirmed before that appointment, and the log itself then shows that the step was taken. It needs no new message or file. |

Restored founders must hear a quorum of the last witnesses before a first block, and one of those now shows a later head. Their copies are not taken back, since those would bring the founders to the end of all that is known. The last witnesses must stay up until the validators are healthy, and not only until the first block.

At any first start, empty witnesses now count only once every witness has answered. Before, three emptied ones stood in for the fourth, which had the log. Witnesses from `witness init` know that they are new, so a quorum of those is still enough.

## What cannot be told

- **Old disks on over a third of the witnesses,** if they are no older than the validators' own, and the rest lag or are away. Everyone who answers then says what they truly said at that earlier time. Only a relay's or a client's later head stops that. Expected to fail: `validators_notice_that_over_a_third_of_the_witnesses_have_old_disks`.
- **Images of the founders from before the first block of a new network, or of a restart that declared a loss, with every witness emptied.** Each disk is then as it was at a first start that must work: a99c1319's `witness init` makes only a key, and such a restart may name witnesses that have lost their data. No earlier witnesses have to run. Only a relay's or a client's head is left, and it stops the founders if it comes first. Expected to fail: `founders_notice_that_they_and_every_witness_have_gone_back_to_the_founding`. A backup from before a network's first witnesses, with all of those emptied, is the same case.
- **Operators who appoint new witnesses to get restored validators going.**
- **A restart whose plan has `witnesses = []`,** which opts out. The last witnesses get no head of it, and founders' images from its ceremony dropped 19 of 24 payments in an outside test.

## Replacements that `witness init` did not make

Two older outside scripts replace two dead witnesses during a halt with keys from `tollgate found --key`, and restart three validators. They now wait for good, since the new witnesses look emptied, and two that know beside two empty ones is what lost payments above. With `witness init`, as the manual has always said, both hold. `found --key` could leave a note that a witness takes into its folder, which would be as safe. It was not built, since every validator's and treasury's key would get that file too.
