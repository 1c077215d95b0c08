# J17 to J19: what an attacker can still forge or waste

**Partly fixed.** All were found by reading the journal. Only J19 has had a fix.

| | What happens | Expected to fail | What a fix would take |
| --- | --- | --- | --- |
| J17 | 2^60 hashes find two blinded notes with one fingerprint, and so one free note of up to 256 MiB | `a_paid_notes_fingerprint_is_too_long_for_a_birthday_attack`, which checks only the length | Longer fingerprints, which would double a record that [already grows for ever](bug-n168-notes-are-kept-for-ever.md). Or a salt that is drawn after the purchase, which every later lookup would have to be told. |
| J18 | A flood from thousands of IP prefixes takes the whole free allowance, and users must then outwork it | `a_flood_from_thousands_of_prefixes_leaves_a_user_her_free_reads` | A way for an anonymous read to show credit. A newcomer has none, and looks like one more prefix of the flood. |
| J19 | One validator can make the others keep the log of 8 snapshots, waste their threads, and slow blocks | `a_liar_that_fetches_nothing_holds_up_no_pruning` | Keeping the log only for a peer that is fetching would pass this test, but a liar could then fetch slowly, as an honest one on a slow link does. The remedy today is to evict it. |

## J19: the snapshots

- **Cause.** A peer that said that it needed one snapshot had all the later ones kept too, up to 8, or about 31 GB at the target size.
- **Fix.** Those between it and the newest two are deleted, unless a peer has named them. Whoever catches up reads one snapshot, and then the log.
- **Tests.** `a_liar_has_at_most_one_more_snapshot_kept_for_it`, which was the expected failure, under another name.
- **Cost.** None.
