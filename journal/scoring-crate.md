# The scoring rule in a crate of its own

## The problem

Honest scores miss their targets, and every remedy changes the rule. The rule was spread over the ledger's `measurement/` and `census/`, and `figure` and `dealt_bps` in `protocol`.
It branched on the version in 8 places, and shared its types with the ledger's state. `verify` imported the ledger to reach it. So a new formula meant editing the code that must keep giving version 3's bytes.

## What was built

`crates/scoring` depends only on `protocol`. The ledger gathers evidence, and keeps a `History` that it cannot look into.

| Module | Has |
| --- | --- |
| `v3/` | The released rule: the roster's orders, scores, budgets, scrutiny, and the census's figures |
| `v4.rs` | Two re-exports from `v3`, and the conversion at the switch. A change replaces a re-export. |
| `audit/` | The auditor, and the five differences of versions 1 and 2. A clippy rule keeps it out of the ledger. |

The promise checker still shares none of it, on purpose. The market's model has no scoring rule: it takes scores as given.
Pages that explain `dealt_bps` now take it from the certified payout, so they need no rule.

## Where the history lives

Each published `Measurement` holds a `ScoreHistory`. A design review suggested making that versioned bytes. These options were reasoned, and only the last was built.

| Option | A relay one release behind | A new history needs |
| --- | --- | --- |
| New fields in the row, for each version | Cannot decode its row | A new row, JSON and test vectors each time |
| Versioned bytes in the row | Cannot decode its row, once. Programs lose `before` from the JSON. | Nothing public |
| Bytes hidden in one of the row's lists | Shows them to its operator as pulls | Nothing public |
| **The row stays. The snapshot has each version's own type, behind its version.** | Works | Nothing public |

A relay of the last release has to work under version 4. It reads its row to learn which probe channels to close, and is barred if it does not. It checks the row by encoding it again as a Merkle leaf, so not even a suffix can be added.

So the history is versioned only where validators alone read it. Version 3's bytes begin with a count of relays. Later ones begin with `ff ff ff ff` and the version.
`verify` used to score each epoch from its rows' `before`. It now carries the same `History` as the ledger, and calls the same `settle`. So it can follow a history that rows do not show.

This has two limits:

- After pruned epochs, an auditor has only what rows show. That is all that version 3's scores use. If a later score depends on more, `History::shown_by` has to cope, or the rest has to be published.
- Evidence that is not in the row cannot be audited. [Teams](probing-in-teams.md) need none: a team makes one report. Anything else needs a new message beside the row.

The block that settles an epoch freezes the next roster before it switches versions. So version 4's first roster is planned by version 3.

## Versions 1 and 2

A frozen copy of their scorer would have repeated about 450 lines. Version 3 is frozen too, so they are three values in its `Formula`, and another order of the census's steps. Only `audit/retired.rs` has those.

## That nothing changed

`ledger/src/measurement/frozen.rs` makes random histories of 24 relays and 120 epochs, which reach all 11 reasons. The same file ran on a99c1319 and on the new code.

| Check | Result |
| --- | --- |
| Version 3, 200 histories: rosters, rows and `dealt_bps` | `fe7219de0e1cd067` on both |
| The same: the stored state after every epoch | `ba5d5334781e56f9` on both |
| Version 4, 6 histories | The same rosters and rows as version 3 |
| 40 histories that a99c1319 settled as version 1, and 40 as version 2 | All 9,600 epochs pass the new audit. Each history fails it under the next version's rule. |
| `examples/settling.rs` | The same three roots in all 32 runs |

The suite keeps 6 of version 3's histories, and a small test for each old difference.

## Speed

`examples/settling.rs` ran with 40,000 relays on 2 cores, four times each and in turns. The machine was overloaded, so the times are noisy. Instructions were counted by callgrind, for three epochs of 2,000 relays.

| Median (range) | Before | After |
| --- | --- | --- |
| The settling block, epochs 1 and 2 | 34 ms (32 to 59) | 39 ms (32 to 57) |
| Its instructions | 34.99 million | 34.99 million |
| The work beside the log | 265 ms (232 to 323) | 281 ms (233 to 316) |
| The block with no work done ahead | 333 ms (298 to 436) | 323 ms (287 to 413) |
| Its instructions | 293.4 million | 295.3 million |

The first form looked up every prober's report to charge the budgets. With no work done ahead it took 315 ms against 298. It now skips prefixes that had no pull.

## A fault that was kept

In an epoch that ends before its beacon comes, a relay that claims 0 gets the reason `open_probe_channels`, and not `no_quorum`. Its score is withheld either way, but its page gives the wrong advice.
Version 3 has to keep that. Version 4 says `no_quorum`, as in any other epoch.
