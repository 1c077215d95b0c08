# checks 1: a prober's restored wallet does not know its balance

**Open.**

- **Found by** an outside check of the promises, once in four runs (seed 5502).
- **How it showed.** The prober had twice been put back to a backup, and had then run for 20 minutes. After it stopped, a restore from its phrase ended in "the balance is not known yet". Its account was shown, but not its notes and channels.
- **Cause.** Not traced. The message is that of [upgrade lead 6](bug-upgrade-leads.md).
- **Tests.** None yet.
