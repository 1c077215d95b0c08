# L10: A genesis may have rules that wedge the network or rob a relay

**Fixed.**

- **How it showed.** A fee over 8 GiB could never be paid. With `grace_ms = 0` a backlog held an epoch open for ever. With `hold_epochs` under 12, a relay repaid a probe whose pay had been burned.
- **Cause.** The check of a genesis had no rule for the first two. A late disclosure assumed that no pay could have burned yet.
- **Fix.** Fees are at most 2 GiB, which is half of a wallet's largest spend. `grace_ms` is at least 100, since 1 would barely run either. Bytes that were counted more than `hold_epochs` ago make no debt.
- **Tests.** `a_fee_that_no_spend_could_pay_is_a_bad_genesis`, `with_no_least_grace_a_backlog_still_ends_at_the_longest`, `a_probe_whose_pay_was_burned_before_it_was_named_is_not_taken_from_the_relay`.
- **Cost.** Where `hold_epochs` is under 12, a prober has only that many epochs to get back bytes that were counted.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
