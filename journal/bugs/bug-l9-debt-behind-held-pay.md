# L9: A relay that always has pay held never repays a late probe

**Fixed.**

- **How it showed.** A relay that stayed at its cap was paid 12 MB in each of 16 epochs, and returned nothing of a probe that it had been paid for.
- **Cause.** All held pay was taken to be the probe's own, though pay that was held later cannot be.
- **Fix.** Each debt records how much was held when it was disclosed. That figure falls as the relay is paid, oldest first, and only so much of the debt waits. Only the burning of that pay forgives any of it.
- **Tests.** `a_probe_that_was_paid_for_goes_back_though_the_relay_always_has_some_pay_held`.
- **Cost.** None.
- **Tries at breaking it.** Read, and run in the random histories of [L5](bug-l5-verify-passes-false-books.md), with late disclosures and burned pay. No relay gave back more than it had been paid.
