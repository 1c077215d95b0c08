# K14: A restart of the network trusts one survivor's file

**Fixed.**

- **How it showed.** The procedure said to take the file with the highest block, and `found` accepted any. So one lying survivor could hand over any state.
- **Cause.** A handover has no certificate, and cannot have one without a quorum.
- **Fix.** `export` notes its digest beside the key, and `found` refuses any other handover. Survivors come to the same state by fetching blocks, which they do check. A ceremony takes every founder, so one honest survivor keeps a false state out.
  With fewer than `f + 1` honest disks the last receipts may exist nowhere, and no procedure can bring them back.
- **Tests.** `a_survivor_takes_no_handover_on_trust_and_comes_to_the_same_by_fetching_blocks`.
- **Cost.** Survivors at different heights must run together and export again. A key that exported for an earlier restart, and has no disk now, must have that note deleted.
- **Tries at breaking it.** A reviewer broke the first fix, which checked only a handover that said it was of the exported network. One with a made-up genesis, which can name the real one as its predecessor and so keep its id, went unchecked.
  A handover with a changed genesis was run, and is now refused. A survivor that founds without having exported is still not checked.
  The second fix was only read: the digest covers the whole handover, its genesis too, and nothing was found. The test, as changed for that and for [N32](bug-n32-survivors-never-agree.md), keeps every assertion and adds one.
