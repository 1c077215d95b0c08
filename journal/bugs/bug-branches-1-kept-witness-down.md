# branches 1: a restore waits for one witness of four

**Partly fixed.** The runbook is mended. The wait stays.

- **Found by** an outside test. It is a regression from the fix of [replays 2](bug-replays-2-3-dead-branch-again.md).
- **How it shows.** The witnesses went from 1, 2, 3, 4 to 1, 2, 5, 6 after the backups. Every validator is restored while 2 is down. All stay `rolled_back`, though 1 has every block. The runbook then led to a declared loss, which undid a confirmed payment.
- **Cause.** `has_heard_holders` wants every old witness that the new list has kept. Newcomers have no copies so old, so 2 alone could show that 1's copies are a dead branch.
- **Fix.** The runbook now says to start every witness first. The log heals once 2 returns, or operators name a list without it.
- **Tests.** Expected to fail: `a_restore_heals_though_one_of_two_witnesses_kept_from_the_backups_list_is_down`.
- **Wrong guesses.** We recorded the wait as a cost, and did not read what the runbook tells an operator who meets it.
