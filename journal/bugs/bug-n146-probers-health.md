# N146: A prober said "measuring" with no ledger, and "waiting" after it had left

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** With the ledger halted for 6 epochs, or with the old network file after a restart of the network, `/health` was 200, `tollgate status` said "measuring", and the log had no warning. A prober whose stake had returned was "waiting for its first draw".
- **Cause.** Once a prober had bonded, nothing set its problem again, and "no bond" was read as "not yet".
- **Fix.** A prober reads its account 6 to 12 times an epoch, and at least every 30 s. No answer in 8 s is a problem, and so is an account with no bond. Each has a sentence in the log, on the page, in `tollgate status` and in a 503.
- **Tests.** `a_prober_is_unhealthy_for_as_long_as_the_ledger_has_no_quorum`, `a_prober_whose_stake_has_returned_says_that_it_has_left`, `a_prober_that_cannot_pay_for_probes_stays_unhealthy`.
- **Cost.** A read of the ledger every 15 to 30 s from each prober, where there was one an epoch.
- **Tries at breaking it.** A tester found that the first fix hid an empty wallet: each answered read wiped the wallet's problem, so a prober that could pay for no probe was 200 in 150 of 219 looks. The wallet's problem now has a place of its own, and lasts until a channel opens. Run again, that case was 200 in none of 218 looks.
  A later tester's probers answered 503 within 12 s of a halt, and 200 within 7 s of its end.
