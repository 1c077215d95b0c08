# scores 4: A prober's further host that has lost its source address drops its probes

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It kept getting about half of the probes, and made none, without a word.
- **Cause.** The check before each probe downloaded a byte from the host. That tests it as an origin, and not as a measurer.
- **Fix.** The host is asked the question that the prober's own machine is asked: whether it could make a probe now.
- **A sibling, by reading.** A host refused downloads from another release of the prober, which then blamed the relay. Downloads never changed, so they no longer need the same version.
- **Tests.** `a_host_that_has_lost_its_source_address_costs_no_probe`.
- **Cost.** A prober uses only hosts of its own release as measurers, as before.
