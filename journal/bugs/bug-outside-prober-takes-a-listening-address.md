# outside: `prober init` takes 0.0.0.0 as its origin

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It was written to `measurer.origins` without a word, and no relay could have reached it.
- **Cause.** Only the form of the address was checked.
- **Fix.** `prober init`, `prober run` and `prober host` refuse an origin that is unspecified, multicast or broadcast, or has port 0, and name it.
- **Tests.** `a_prober_refuses_an_origin_that_can_only_be_listened_on`.
- **Cost.** A prober with such a setting no longer starts.
