# N137: A prober that has left cannot disclose in an epoch that has no draw

**Fixed.**

- **Found by** a reading of the fix for [N107](bug-n107-unstaked-prober-and-pruned-epoch.md).
- **How it showed.** A prober that had unstaked was started and stopped while the present epoch had no draw, and its probe's draw had been pruned. The relay kept the probe's pay. A prober that ran on would have tried again at the next draw.
- **Cause.** The prober guessed under which epoch the ledger would hear it, and needed the present draw to tell that it had left. By reading, it also guessed wrong for a channel that opened in the epoch after its last.
- **Fix.** It guesses no more. With a ticket it discloses under the probe's own epoch. Without one it tries that epoch, and then each of the last 12, until the ledger takes one.
- **Tests.** `an_unstaked_prober_that_is_stopped_in_an_epoch_with_no_draw_gets_its_probes_back`.
- **Cost.** Up to 13 refused transactions an epoch, for 12 epochs, if no epoch will do.
- **Tries at breaking it.** By its fixer's reading: a liar's refusal cannot make it go without a ticket that it has, since it then tries no other epoch.
  A tester's unstaked prober got all 630 kB back, but so it did on the old build: the run did not reach the trigger.
