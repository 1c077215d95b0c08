# K12: Accounts that validators keep for ever cost nothing

**Fixed.**

- **How it showed.** 255 accounts were kept for three generations, and cost nothing. 850 GB of credit, all refundable, would take 1 GB of every validator's memory. After a first fix it still would, with about 45 transactions a second to touch each account once a generation.
- **Cause.** A deposit has no fee, and an account of 64 KiB was kept for as long as one of 64 MiB.
- **Fix.** An account records whether a fee was paid to open it, and a free transfer takes that along. One that was not paid for is charged a transfer's fee if it lies untouched for `6 + generation_epochs × balance / 64 MiB` epochs, and is forgotten if that empties it. A fee on the deposit itself would have fallen on every exchange of a small note.
  So that parking stays cheap, an account that has never been spent from gets a whole generation while the ledger has under 2^18 accounts, about 20 MB.
  By arithmetic, 1 GB without fees now takes 850 TB of locked credit, or with 850 GB over 3,000 transactions a second without end. That is far beyond the free allowance, so it is paid for in proof of work.
- **Tests.** `accounts_that_validators_keep_for_ever_are_paid_for`, `a_small_account_that_a_deposit_opened_is_charged_once_even_after_a_free_transfer`, `an_account_that_is_touched_once_a_generation_is_paid_for` and `small_accounts_that_are_new_each_time_are_kept_for_nothing_only_while_there_is_room`.
  The first fix changed two tests. The first one's count no longer underflows, and counts the holders' own accounts. `a_generation_is_dropped_whole_and_its_spent_notes_do_not_come_back_to_life` deposits notes of 64 MiB, not 1 MiB, so that its exact balance is not charged. A reviewer found the second as strict, and another found the first stricter.
- **Cost.** A wallet that stays off for over a week pays 1 MiB for each account in which it parked under 64 MiB. On a ledger with over 2^18 accounts, or if it was killed while emptying the account, it pays that sooner: after 4 hours for 1 MiB. Snapshots have one more byte for each account, and a new header.
- **Tries at breaking it.** A reviewer broke the first fix with an account that withdraws its note and pays it in again. Moving to a new account each time gets past any rule about touching, so the last test tries that.
  A tester ran three stopped wallets past four generations. Small ones lost 1 MiB once, and restores matched. The rules for a crowded ledger were only read.
