# manual 1.16: A relay and one validator make a client dial any address

**Open.**

- **Found by** reading. Its other parts are [K15](bug-k15-one-validator-deals.md) and [K16](bug-k16-old-keys-and-lists.md).
- **How it shows.** A prepaid relay names any public address, one validator passes that on, and the client sends a TLS hello there.
- **Cause.** A prepaid relay that moves during a halt must be found again, and nothing can be certified then.
- **Not tried.** Asking for `f + 1` validators' sightings. A user would lose a moved relay while fewer are up.
- **Tests.** Expected to fail: `a_prepaid_relay_and_one_validator_cannot_name_a_third_partys_address`.
