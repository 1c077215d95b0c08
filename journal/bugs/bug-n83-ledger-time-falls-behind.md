# N83: When the ledger's time falls behind, relays stop claiming and probers stop probing

**Fixed.**

- **Found by** a tester of the ledger.
- **How it showed.** All validators were off for 100 s, and booted with clocks at 1970, so the ledger did not count that time. A relay that had stayed up claimed nothing for 10 epochs of 10 s, and lost 9 MB of receipts to a claim window of 8. Every score was withheld.
- **Cause.** A node's estimate of the ledger's time kept its highest bound for 10 minutes. A relay then took every sweep up to that estimate for done, and a prober took its epoch for over.
- **Fix.** A read runs in a block that was made after it was sent. If that block is over 3 s older than the estimate was then, the estimate goes back. A new checkpoint that seems so old brings an empty read, at most once an epoch or a minute.
  Whatever the estimate says, a relay sweeps in each epoch that it hears of, and sweeps again if the estimate goes back.
- **Tests.** `the_clock_goes_back_to_a_ledger_that_did_not_count_a_halt`, `a_slow_ledger_does_not_turn_the_clock_back_and_is_seldom_read_for_its_time`, `a_relay_whose_clock_is_far_ahead_of_the_ledgers_claims_in_every_epoch`, `an_epochs_last_sweep_is_made_again_if_the_clock_that_brought_it_was_ahead`.
  The tester's case now passes: every byte was claimed and paid, and the relay was scored in each epoch after the one that the halt fell in.
- **Cost.** While checkpoints come over 3 s late, each relay and prober sends one more read a minute, or an epoch if that is shorter. An estimate may still be 3 s ahead, and up to 9 s while the log runs at 9/10.
- **Tries at breaking it.** A tester ran uncounted halts of 1 to 70 s, one to four clocks in 1970, and a log at 9/10 pace. Every audited run saved every signed byte. A descriptor's serial can stay ahead: [N119](bug-n119-serial-ahead-of-the-ledger.md).
