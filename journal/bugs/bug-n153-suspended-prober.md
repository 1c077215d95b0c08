# N153: A prober that was suspended goes on with its old round, and relays keep what those probes cost

**Fixed.**

- **Found by** a tester of the core.
- **How it showed.** Probers slept for two epochs with the monotonic clock stopped. Relays with no users kept 0.3 to 1.2 MB of pay.
- **Cause.** A round knew its epoch's end only as an `Instant`. On waking it opened channels in a later epoch, in which the prober had no allowance at those relays.
- **Fix.** A round opens no channel to a relay once the ledger is seen in another epoch, and uses none whose proof shows that it opened in another. An unused one is disclosed later, which refunds its fee.
- **Tests.** `a_prober_that_wakes_from_a_suspend_makes_no_probe_of_an_epoch_that_is_over`.
- **Cost.** A probe is skipped if its channel's opening was left over from an earlier epoch.
- **Tries at breaking it.** The tester's script again, with two suspends of six probers: relays kept 0 bytes.
  A tester suspended four probers of seven at random, for 4 to 22 s. Relays kept 11 bytes, with debts still being collected.
