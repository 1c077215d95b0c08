# pay lead 9: A short probe of a relay under 0.5 Mbps cannot be proved

**Fixed.**

- **Found by** an outside reading of the code.
- **Cause.** No delivery statement was signed under 16 KiB, and such a probe is 2.5 to 12 kB.
- **Fix.** Statements begin at 2 KiB, and up to 16 KiB come at each doubling. A proof needs only half of the probe.
- **Tests.** `a_short_probe_of_a_relay_of_300_kbps_gets_a_statement`, `small_downloads_get_three_statements_and_the_last_always_covers_over_half`.
- **Cost.** Up to three more statements for each channel of a session.
- **Rejected, and wrong guesses.** Lowering the floor alone would have added a dozen.
