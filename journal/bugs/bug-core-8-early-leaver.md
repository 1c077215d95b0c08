# core 8: a leaver that stops when the manual allows halts the ledger

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With one of five down, a leaver stopped as soon as `committee` left it out. The rest stayed at `certifying`.
- **Cause.** The status showed who votes on the next block. The old members must first certify the new era.
- **Fix.** `committee` shows the holders of the keys in force, and so changes with `era`.
- **Tests.** `a_leaver_may_stop_as_soon_as_its_status_leaves_it_out_though_another_is_down`.
- **Cost.** A newcomer is listed one block later.
