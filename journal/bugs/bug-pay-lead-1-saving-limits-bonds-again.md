# pay lead 1: Saving limits bonds a relay that has unstaked

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Its owner had left, and her stake was bonded again with no warning.
- **Cause.** One transaction both bonds a relay and changes its claim or prefix, and the relay sent it at every change.
- **Fix.** Only a process's first registration may bond, or its first after a restart of the network. Later ones report that the relay has left.
- **Tests.** `new_limits_do_not_bond_a_relay_that_has_left_again`.
- **Cost.** None.
