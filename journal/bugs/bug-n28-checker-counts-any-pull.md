# N28: The lab's checker counts a stranger's long pull, and one pull twice

**Fixed.**

- **How it showed.** A reviewer planted scores that rested on pulls by probers who were not drawn, and on one pull that was listed twice. Neither was reported.
- **Cause.** [T4](bug-t4-checker-passes-planted-violations.md) asked whether a pull was signed, and not by whom, or how often it had counted.
- **Fix.** Each prober that was drawn adds one pull at most to a row.
- **Tests.** `long_pulls_by_probers_who_were_not_drawn_confirm_nothing`, `one_long_pull_that_is_listed_twice_confirms_nothing`. Both failed before.
- **Cost.** None. The draw of an epoch in which nobody has a score is not fetched, so there the row's own committee is believed.
- **Tries at breaking it.** By reading only. A prober with several places still adds one pull, and a second entry of its own is ignored even if the first had no pull. Nothing was found.
