# J67: Repeated cuts wear out a funded channel's window

**Open.**

- **Found by** the work on [N45](bug-n45-credit-window-discount.md).
- **How it shows.** With no ledger, a channel whose sessions keep dying with a window in flight ends up with no credit.
- **Cause.** Those bytes are never paid for, and a relay cannot tell them from bytes that a cheat took.
- **Why it has no fix.** Either the relay goes on serving, and a cheat takes a window at each cut, or the user pays for bytes that never came. Each breaks another promise, and N45 has the numbers.
- **Two more ideas, by arithmetic alone.** Sending less at a time does not help: a cut every 5 round trips loses a sixth of what is sent, at any speed. A floor of 64 KiB for each new session, up to 9/32 of all that was paid, would keep that channel going. But a cheat who had paid for 1 GB could then take 280 MB, where the window allows about 40.
- **Tests.** Expected to fail: `a_channel_that_is_cut_every_five_round_trips_keeps_serving`.
