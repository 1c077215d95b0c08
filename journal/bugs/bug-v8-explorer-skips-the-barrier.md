# V8: The explorer's front page skips the read barrier

**Fixed.**

- **How it showed.** Just after the quorum was lost, the page still showed the supply and the channels with status 200.
- **Cause.** It never called `freshen`, and warned only after 5 s without a block.
- **Fix.** It passes the barrier. If that fails it answers 503, and shows only which validators are in touch.
- **Tests.** `the_explorers_front_page_shows_no_figures_from_the_moment_that_the_quorum_is_lost`.
- **Cost.** The page takes a block longer, and has no charts during an outage.
- **Tries at breaking it.** Read only: every figure on the page is read after the barrier.
