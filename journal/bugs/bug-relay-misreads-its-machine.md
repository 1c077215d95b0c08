# A relay misses a lost address, a dead resolver, and a second address

All three were found by outside tests.

| How it showed | Cause | Fix | Left |
| --- | --- | --- | --- |
| With `ip_nonlocal_bind = 1`, a UDP flow got no answer after the exit's address was replaced. | A bind that succeeds was taken for proof of the address. | The socket must also have a route to itself. | IPv6 with its own `ip_nonlocal_bind`. Going by the list of interfaces would call an address of a `local` route lost, and end its connections. |
| An exit whose DNS queries were all lost said "relaying". | Nothing counted failures. | After 10 in a row, its log and status say so. | `/health` stays 200, since any user can ask for names that do not exist. |
| A relay that listened on its server's second public address was reached by hole punching, with no advice. | Validators saw the first address. | Its status says to set `source`. | It does not choose that itself: the address would then change for validators on a private network, and for sites. |

**Tests.** `a_resolver_is_failing_from_its_tenth_failure_in_a_row_until_a_name_resolves`. The test of a flow whose address is lost now sets `ip_nonlocal_bind`.
