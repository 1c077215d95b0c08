# L5: `tollgate verify` passes books that rob or overpay a relay

**Fixed.**

- **How it showed.** It passed 100 epochs' cap paid at once, pay burned in the epoch of its signing, pay held though there was cap, and any `returned_bytes` or `spare_cap_bytes`.
- **Cause.** It never let cap expire, and checked only that pay was not above that bound, and that a row added up.
- **Fix.** It keeps each relay's two queues (`verify/books.rs`). Pay, fees, scores and the summary's `held` must be exact. So must spare cap, while a relay is on the roster; off it, rows do not say whether it has left, and both readings pass.
  Burning is held to the ledger's grouping, which is an eighth of `hold_epochs` wide. No more may be taken back than was paid, which is all that rows can show of that.
- **Tests.** `pay_out_of_cap_that_has_expired_is_caught`, `pay_that_is_burned_withheld_or_taken_back_against_the_rules_is_caught`. Their fixture's summary now says what its rows hold.
- **Cost.** None.
- **Tries at breaking it.** A reviewer drove the real ledger through 400 random histories of 48 epochs, in which relays leave, return, idle and have pay burned or taken back, and the audit raised no false alarm. `honest_books_pass_whichever_epochs_are_pruned` keeps 8 of them. The changed fixture is as strict as before.
