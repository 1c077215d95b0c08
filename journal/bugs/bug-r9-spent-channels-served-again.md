# R9: After a long halt, spent channels are served again for nothing

**Fixed.**

- **How it showed.** After a halt, a relay carried 14.7 MB more on a channel that was spent and closed.
- **Cause.** It forgot channels by its guess at the epoch. When the ledger returned the guess fell back, and their first proofs were good again.
- **Fix.** With [K4](bug-k4-long-halt.md), a channel is forgotten only by a certified epoch. That never falls back, and refuses the channel from then on.
- **Tests.** `a_spent_channel_is_not_served_again_after_a_long_halt`, which is the first case.
- **Cost.** None beyond K4's.
- **Tries at breaking it.** Only read, with K4. Nothing was found.
