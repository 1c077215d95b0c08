# connectors 4: A bypassed name is tried at one address only

- **Found by** an outside test.
- **How it showed.** UDP through SOCKS did not reach a bypassed name whose IPv4 address was dead and whose IPv6 address worked.
- **Cause.** A direct flow kept the first address that had a route.
- **Fix.** It searches as an exit does: it moves on at a refusal, and sends each other address one copy while none has answered. The TUN's flows share that code, but its resolver is a separate fault: it asks for `AAAA` only if there is no `A`.
- **Tests.** `a_flow_finds_the_address_that_answers_past_a_closed_and_a_silent_one`.
