# N340: The lab counts relays that left during a halt as waiting for pay

**Fixed.**

- **Found by** [the first halt at full size](../halt-at-full-size.md).
- **How it showed.** 782 relays were counted as waiting for two epochs or more. All had left.
- **Cause.** A relay's wait counts if it was up for the epoch and the half after. The lab took epoch `n` to run from `n` to `n + 1` by its own clock. A halt makes an epoch settle late, and shifts all later ones.
- **Fix.** The times are those in the epoch's summary, and a relay must stay until half an epoch after that has settled.
- **Tests.** `relays_that_left_in_a_halt_are_not_counted_as_waiting`. In its scenario, with a halt of 1.3 epochs, the longest wait was 4.81 epochs, and is now 1.59.
- **Cost.** None.
- **Tries at breaking it.** None.
