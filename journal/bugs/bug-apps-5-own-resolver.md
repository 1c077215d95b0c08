# apps 5: Bypassed domains fail if the machine is its own resolver

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With a forwarder at the machine's LAN address in `resolv.conf`, every connection to a bypassed domain was refused.
- **Cause.** Only loopback resolvers were known to be on the machine. The client asked this one, whose own query came back to the TUN and got a fake IP.
- **Fix.** A resolver at any of the machine's addresses is left out.
- **Tests.** `a_bypassed_site_is_reached_though_the_machine_is_its_own_resolver`.
- **Cost.** Each query lists the interfaces.
