# Settled epochs are fetched by their roots

## The problem

A validator believed an epoch's file for its certificate, which a fork's file has too. It then walked the chain of summaries back from the ledger's one root, and moved aside what did not fit.
Each fix added a state to that walk: `linked`, `unlinked`, `awaits_root`, `own_root`, `lost`, and three counts of peers without rows. [N213](bugs/bug-n213-epochs-fetched-from-a-fork.md) stayed open,
because waiting for the walk made a wiped validator take 18.9 s for 58 epochs, not 1.3 s.

The counting had a second cause. A pruned epoch was stored as a short file under the same name, so deciding that rows were gone was final, and had to be right ([N164](bugs/bug-n164-damaged-before-a-restart.md), [N180](bugs/bug-n180-failed-read-of-an-epoch.md)).

## The options

Only the chosen ones were built. The others' figures are computed.

| Where the roots are | Cost | Verdict |
| --- | --- | --- |
| One root, and the chain | 32 bytes | Sequential, and one lost summary hides every older root |
| A Merkle mountain range | Under 1 kB | A proof takes inner nodes, which are one more thing to store, lose and repair |
| **Every root in the ledger** | 1.7 MB a year | Chosen: any file can be checked alone |

| Where the summaries are | Verdict |
| --- | --- |
| At the head of each epoch's file only | Pruning rewrites the file, and is a verdict |
| Pages that are rewritten whole | One failed read before a rewrite would erase a page |
| **One file that is only appended to** | Chosen. A flipped bit or a torn append costs one record, and the epoch's own file has a second copy. All are in memory: about 20 MB a year. |

Pruning now deletes a file, and nothing on disk says "given up". A validator asks its peers for the ranges of epochs that they have, and fetches from those.
The one count that is left decides only whether it still *waits*. It goes on asking every 20 s either way.

`tollgate verify` asks for the same ranges once, and reads the roots through the log. Four validators had 16 to 18 pruned epochs, and one was paused:

| | Runs, alternately |
| --- | --- |
| e217baac, optimised | 89.8, 88.4 and 95.0 s |
| Now, not optimised | 13.3 and 13.4 s |

A third run of the new program took 2.0 s, and is void: the paused validator seems to have been killed by then. The 13 s are fixed timeouts, and do not grow with the epochs.
Asking about many epochs at once, with no ranges, was considered. With 64 at a time a year's would still take over an hour.

## The upgrade

Format 1 has one root, so the upgrade follows the summaries back through its own files. It fails at a missing one, since another validator would come to another state.
`--accept-lost-epochs` goes on from the next older certified summary. Behind a single lost epoch every root is still known. Where two in a row are lost, the older one's root is zero, and no copy of it is ever taken.

A version 1 row is hashed in its old encoding, but only if each later field has its fixed value. Otherwise a liar could add any `dealt_bps` to an old row.

## What went wrong

- A fork's file was moved aside only when its replacement came. Two tests in which nobody has the real rows caught that. It now moves when it is found.
- Keeping summaries apart gave one epoch two certificates. A survivor of a restart had lost an epoch's rows and kept its summary, so it showed the old key's certificate, and newcomers the new key's. Every founder now certifies a carried epoch anew.
- A lost summary answered 410, where the JSON API had said 503. It says 503 again.
- The design review guessed that 400 lines would go. The archive had 780, and its three files now have about 860, with 130 more for the folder. It has fewer states, not fewer lines.
