# J67: Repeated cuts wear out a funded channel's window

**Open.**

- **Found by** the work on [N45](bug-n45-credit-window-discount.md).
- **How it shows.** With no ledger, a channel whose sessions keep dying with a window in flight ends up with no credit.
- **Cause.** Those bytes are never paid for, and a relay cannot tell them from bytes that a cheat took.
- **Why it has no fix.** Either the relay goes on serving, and a cheat takes a window at each cut, or the user pays for bytes that never came. Each breaks another promise, and N45 has the numbers.
- **Tests.** Expected to fail: `a_channel_that_is_cut_every_five_round_trips_keeps_serving`.
