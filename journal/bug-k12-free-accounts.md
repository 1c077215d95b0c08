# K12: Accounts that validators keep for ever cost nothing

**Partly fixed.** Whoever touches each small account once a generation still keeps it for nothing, so 850 GB of refundable credit and about 45 transactions a second hold 1 GB of every validator's memory.

- **How it showed.** 255 accounts were kept for three generations, and cost nothing. 850 GB of credit, all refundable, would take 1 GB of every validator's
  memory.
- **Cause.** A deposit has no fee, an account of 64 KiB never expires, and emptying it is free.
- **Fix.** An account records whether a fee was paid to open it, and a free transfer takes that along. One that was not paid for, and lies untouched for a
  generation with under 64 MiB, is charged a transfer's fee, and is forgotten if that empties it. A fee on the deposit itself would have fallen on every
  exchange of a small note. What is still free is bounded by a generation's deposits, as dust is, or takes 1,024 times the credit.
- **Tests.** `accounts_that_validators_keep_for_ever_are_paid_for`, `a_small_account_that_a_deposit_opened_is_charged_once_even_after_a_free_transfer`.
  Expected to fail: `an_account_that_is_touched_once_a_generation_is_paid_for`.
  Two tests changed. The first one's count no longer underflows when fewer accounts are left than there were before.
  `a_generation_is_dropped_whole_and_its_spent_notes_do_not_come_back_to_life` deposits notes of 64 MiB, not 1 MiB, so that its exact balance is not charged.
- **Cost.** A wallet that stays off for over a week pays 1 MiB for each account in which it parked under 64 MiB. Snapshots have one more byte for each account, and a new header.
- **Tries at breaking it.** Run: an account that withdraws its note and pays it in again is never charged. A deadline that touching does not move would not
  help, since a new account costs the same two transactions. The best lead, not tried, is a free time in proportion to the balance; it would charge a wallet's
  small accounts within hours. Of the changed tests, the one with 64 MiB notes is as strict. The other's count could hide as many accounts as were forgotten
  meanwhile, so it now counts the holders' own, and their deposits must succeed.
  Another reviewer read that change, and finds it stricter.
