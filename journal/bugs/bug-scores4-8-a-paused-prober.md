# scores4 8: A prober that stands still in a pull blames the relay

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Probers that were paused for 5 s of a pull of 8 reported 7.3 to 9.0 of 20 Mbps.
- **Cause.** A pause was noticed only if it outlasted the fetch's deadline.
- **Fix.** A timer of 100 ms runs beside each dial and fetch, on the measurer and on the lead. If it is over 250 ms late, for over 1/32 of the time in all, the fault is the prober's.
- **Siblings, by reading.** A prober that was cut off for part of a pull, or whose origin on another host stood still, did the same. A pull that was silent for 3 s now has no figure if no validator answered either. An origin is asked directly after 1 s of silence, which has no test. Both take an interruption of about 4 s to notice.
- **Tests.** `a_prober_that_is_paused_in_a_pull_reports_no_figure_for_it`, `a_prober_that_is_cut_off_in_a_pull_reports_no_figure_for_it`, and their control, `a_relay_that_falls_silent_in_a_pull_has_its_low_figure_reported`.
- **Cost.** A starved prober makes fewer pulls. One that is pulling asks for the tip once a second.
