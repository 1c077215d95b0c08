# T7: Seven tests fail on a loaded machine, through their own fault

**Fixed.**

- **How it showed.** They failed at a load of 60 to 700 on 32 cores, and with slow syncs. No forgery had entered the log, and no claim had been starved. O4 is the same, and adds an eighth.
- **Cause.** They counted beacons as forgeries, raced a commit against pairings, took `NotYet` for a refusal, gave seconds to what takes blocks or epochs, and ran up debts that a slow run repaid.
- **Fix.** Each is now judged by what happened, and not by when.

  | Test | Now |
  | --- | --- |
  | `a_validator_that_spreads_forgeries…` | `no_validator_votes_for_a_liars_forged_batches` watches every batch and vote. |
  | `a_flood_of_forgeries…` | `no_validator_seals_a_strangers_forged_receipts_and_honest_claims_overtake_them` does too, and counts the forgeries that go before the honest. Its flood is handed to the validator directly, and is asked for no work. |
  | `claims_overtake_a_crowd…` | `claims_get_a_worker_before_a_crowd_of_forged_passes_does` races the crowd against the seal, and not the commit. |
  | `a_bond_buys_only_so_many…`, `past_the_allowance…` | They send again on `NotYet`. Their debts take from 17 minutes to hours to repay. The bounds are the same. |
  | The two of a slow liar | Their set-up waits up to 120 epochs for its snapshots, and not 120 s. The limit on catching up is the same. |
  | `a_relay_goes_on_claiming…` | Each change of committee has two terms of blocks, and not 90 s. |

  `every_page_agrees_with_the_ledger` failed later under load, when held pay came an epoch after the one that it summed to. It now sums to the newest epoch on the page.
  `a_wiped_validator_takes_a_snapshot…` failed once under load. It wanted 4 transactions to be skipped, but on a slow machine the snapshot comes before most of them: with that order forced, it skipped just 4. It now requires that no block up to the snapshot was executed.
  `an_epochs_receipts_are_claimed_at_its_end…` waited 300 ms for a relay's first sweep, which comes at its next tick, after 1 s. So it passed only if it had looked at its receipts by then. It now waits out the tick, on the relay's own thread. Paused for 150 ms of every 160, it failed in 3 runs of 10 before, and in none after.
- **Tests.** All eight pass at a load of 80, and the validator's seven on two shared cores and with 100 ms added to each sync. Each of the three replacements fails with its guard taken out. `a_stalled_log_ends_the_crowd…` only showed a cause, and is gone.
- **Cost.** None.
- **Tries at breaking it.** A reviewer read each replacement beside its original. The three flood tests are as strict or stricter, since they name each forgery where the originals counted. The rest keep their bounds, and count
  their waits in blocks or epochs. One replacement hung in 2 runs of 24: [N11](bug-n11-flood-test-hangs.md), fixed.
  `every_page_agrees_with_the_ledger` was read after its change, and is as strict. It still requires the exact sum of the ledger's rows, now through the newest epoch that the page itself shows.
