# swaps leads 1 and 6: An exchange misses a late consent, or an old claim

**Partly fixed.**

An outside test found both by reading.

- **Lead 1: an exchange with no credit cannot renew its offer.** It stopped reading letters after 10 minutes, and now reads them while it has a mailbox. The ledger drops that after an hour, though a buyer may consent for 3. Her purchase is then refunded. Expected to fail: `on_anvil_an_exchange_with_no_credit_left_reads_a_consent_that_comes_hours_later`.
- **Lead 6: a new exchange reads only recent claims.** [It reads a week of them now](bug-swaps-18-short-log-range.md), but a lock outlasts any halt. Expected to fail: `on_anvil_a_claim_is_carried_by_an_exchange_that_starts_after_a_halt_of_a_month`.
