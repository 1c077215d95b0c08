# relays 3: Saving a nearly spent quota freezes a busy relay's users

**Fixed.**

- **Found by** an outside test of the fix for J104. A quota that ran low by itself could do the same before.
- **How it showed.** Downloads stood for 27 to 50 s, though the quota was lifted after 1.5 s.
- **Cause.** The scheduler's buckets kept their debt, so one fast quantum was repaid at 625 bytes a second. Nothing woke the scheduler when the limit was lifted.
- **Fix.** A lower limit forgives that debt, and any change wakes the scheduler.
- **Tests.** `a_fast_relay_that_begins_to_pay_off_does_not_repay_its_last_quantum_at_the_slow_rate`.
- **Cost.** One quantum over the limit at each change.
