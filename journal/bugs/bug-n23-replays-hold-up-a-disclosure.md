# N23: Replays of a prober's old reports hold up its late disclosures

**Fixed.**

- **How it showed.** In a simulation, a late disclosure waited in the slow queue behind all of 12 old reports in its prober's name. Anyone who has seen such reports can keep sending them, and a disclosure that waits for 12 epochs is lost.
- **Cause.** Since [L6](bug-l6-late-routine-pull.md) a late disclosure names a settled epoch, and a validator took all reports of settled epochs for replays.
- **Fix.** Reports are new if they name one of the last 12 settled epochs, and a channel that the ledger has and nobody has disclosed.
- **Tests.** `replays_of_a_probers_old_reports_do_not_hold_up_its_late_disclosure` failed before, and passes.
- **Cost.** A lookup or two for each channel of a late disclosure. One that the ledger could not take, for want of an allowance, counts as new for 12 epochs, and its replays share the prober's quota.
- **Tries at breaking it.** By reading only. The 12 epochs end with the allowance's, and a disclosure that the ledger takes makes its own replays stale. Nothing was found beyond what is said under the cost.
