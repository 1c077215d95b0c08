# scores 1 and 2: A busy relay that is full, or has `deny_hosts`, scores far too low

**Fixed.**

- **Found by** an outside test of the fixes of pay 3 and 9. No release had this.
- **How it showed.** A full relay scored 1.4 of 10 Mbps, and an exit with `deny_hosts` 0.016.
- **Cause.** The prober spent its claim to priority on being let in, and opening its stream erased the claim. So the probe got only a user's share.
- **Fix.** Neither uses up the priority.
- **Tests.** `being_let_into_a_full_relay_does_not_use_up_a_probers_priority`. Both cases were run again on the real programs.
