# scores 4: A prober's further host that has lost its source address drops its probes

**Open.**

- **Found by** an outside test.
- **How it showed.** It kept getting about half of the probes, and made none, without a word.
- **Fix.** None has been tried. `a_host_that_has_lost_its_source_address_costs_no_probe` is expected to fail.
