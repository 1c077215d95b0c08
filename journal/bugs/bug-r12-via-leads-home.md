# R12: A descriptor's `via` leads callers into their own networks

**Fixed.**

- **How it showed.** A public relay's descriptor named a rendezvous on loopback, and its caller connected there.
- **Cause.** Only the relay's own address was checked, against its certificate.
- **Fix.** A descriptor with a public address and a `via` that is not public fails `verify_descriptor`, which the directory, clients and probers all use. Relays also apply their [guard](bug-r7-next-hop-reaches-home.md).
  A client or prober does not list its own interfaces, so a `via` can still be any public address, its own among them.
- **Tests.** `a_public_relays_descriptor_does_not_lead_into_its_callers_own_network` passes.
- **Cost.** One more rule for listings.
- **Tries at breaking it.** Only read: IPv4 addresses inside IPv6 ones are unwrapped before the check. Nothing was found.
