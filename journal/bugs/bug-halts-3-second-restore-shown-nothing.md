# halts 3: relays show nothing to validators that are restored twice in one halt

**Fixed,** before it was released. It came with [the retry budget](../retry-budget.md).

- **Found by** an outside test of that change.
- **How it showed.** Four validators with no witnesses were restored from a backup, and their relays stopped them. The operators then tried another, which was too old as well. No relay called within the 6 s for which validators listen, so they voted, and a confirmed payment of 5 GB was gone.
- **Cause.** A stalled relay showed its head only when it found a validator worse than before, and each counted once in a stall. Validators that are stopped hold no question, so their restart gave no sign either.
- **Fix.** Each worsening counts. While a quorum is down or catching up, each of those is called every 4 s, as before the budget.
- **What it costs.** In that state a relay makes one request for each validator in 3 s, which is the old flood. With two of four dead and the others restarted, a second outside test counted 0.9 a second, against 0.27 without the fix. The test that limited that state to 0.25 now allows those calls. **That flood is open,** and was not run at full size. A halt in which over a third of the validators hold questions stays quiet.
- **Tests.** `a_stalled_relay_calls_a_quorum_that_starts_afresh_while_it_listens_however_often`.
