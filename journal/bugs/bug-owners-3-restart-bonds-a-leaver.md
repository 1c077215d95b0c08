# owners 3: A restart of the network bonds a relay or prober that has left

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Its owner had unstaked and left it running. After a restart with no loss, 1 GB and 100 GB were bonded unasked.
- **Cause.** Both start afresh on a new log, and bond if they find no bond, since the restart may have lost it.
- **Fix.** Each remembers whether the old log showed that its owner had left, and then does not bond. What the new log shows does not count, or a lost bond would pass for a departure.
- **Tests.** `a_running_relay_knows_that_it_has_left_and_not_that_a_restart_has_lost_its_bond`, `a_prober_that_has_seen_its_owner_leave_does_not_bond_again_when_it_starts_afresh`.
- **A second find (relays 2).** A resting relay announces nothing, and so never noticed. It now reads its account: `a_paused_relay_knows_that_it_has_left`.
- **Cost.** One read every two minutes from each resting relay. A node that never saw the departure still bonds: one that was unstaked in the old log's last two minutes.
