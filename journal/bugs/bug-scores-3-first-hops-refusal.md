# scores 3: A prober blames a relay when its own first hop refuses to forward

**Open.**

- **Found by** an outside test.
- **How it showed.** A first hop's refusal was reported as the measured relay's. c20f3a7e does the same.
- **Fix.** None has been tried. `a_relay_is_not_blamed_when_the_probers_first_hop_refuses_to_forward` is expected to fail.
