# pay 13: `listen = "ADDRESS:0"` ignores `public_address`

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The relay announced the forwarded port, listened on another, and was never scored.
- **Cause.** Port 0 on a named address was left to the system, for the sake of tests.
- **Fix.** It means the same as on all addresses. Only loopback with no `public_address` leaves it to the system.
- **Tests.** `port_zero_means_the_same_on_one_address_as_on_all`.
- **Cost.** None.
