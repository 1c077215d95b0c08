# core 3: a nominee that never starts blocks every new era

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `handover` stayed at `admitting`, and keys were never renewed. Operator 10 is the same bug.
- **Cause.** Only changes of membership took turns, so a lone nominee had every turn.
- **Fix.** From version 3, new keys for the sitting members get a turn too.
- **Tests.** `a_nominee_that_never_starts_does_not_keep_the_committee_from_new_keys`.
- **Cost.** A ready nominee may wait one turn of 60 s, and see two eras begin.
