# N107: A prober that has left cannot disclose the probes of a pruned epoch

**Fixed.**

- **Found by** a tester of the fix for N74.
- **How it showed.** All validators kept only 2 epochs. A prober was killed after a probe, unstaked, and started 5 epochs later. A relay with no users kept 630,075 bytes' pay.
- **Cause.** With no draw to make a ticket from, it disclosed under the present epoch, whose roster no longer had it.
- **Fix.** One that has left discloses under the probe's own epoch, with no ticket. [N137](bug-n137-leaving-prober-and-no-draw.md) made that more general.
- **Tests.** `an_unstaked_prober_gets_back_the_probes_of_an_epoch_that_is_pruned`.
- **Cost.** None. By reading, a routine pull of a pruned epoch still does not go back, for want of its ticket.
- **Tries at breaking it.** In a tester's 5 runs all bytes came back, 3 of them with the prober also wiped and killed.
