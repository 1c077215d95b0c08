# P11: An old or empty disk, or a second copy, gives a wrong balance as a fact

**Partly fixed.** `wallet balance` on an old copy of the data counts notes and channels that were spent since, if nothing was withdrawn since. And a client whose data is lost, whose account is empty and that was off for over a year shows no credit until `wallet restore` is run.

- **How it showed.** With its data wiped, `wallet balance` was 268 MB short, and in an outage the status showed 0. After a restart a wallet still counted 256
  MiB of notes that a copy had spent, and a new prober's page showed no credit (K22).
- **Cause.** Every figure came from the record, whether or not the ledger had borne it out. Nothing asked about notes in hand.
- **Fix.** Pages, metrics, `status` and the greeting show `Wallet::known_balance`, which is `None` from the start until the wallet has looked ahead, read its
  channels and one-time accounts, and exchanged its oldest note of each size. A copy spends those first, so that finds one without linking the rest. `wallet
  balance` asks the ledger for signs that the file is behind, and fails if there are any. A prober reads its account after bonding.
- **Tests.** `an_old_or_empty_folder_gives_no_balance_until_it_has_caught_up`, `a_balance_does_not_go_on_counting_notes_that_a_second_copy_has_spent`.
  Expected to fail: `an_old_file_whose_notes_have_been_spent_gives_no_balance`, `an_empty_folder_finds_what_an_emptied_account_parked_long_ago`.
  Run again, the wiped client's `wallet balance` fails, its status is 503 in the outage, and the prober's page shows 80.0 GB.
- **Cost.** `/v1/status` answers 503 for up to 4 s after a start, and throughout an outage that a client starts in. A start after a kill exchanges a few notes.
  `wallet balance` makes three more queries, and cannot see that notes in an old file were spent unless something was withdrawn since.
- **Tries at breaking it.** Run: the two cases that are left. No fix was tried for either. The first needs the command to ask about notes and channels, which
  links them to the account. In the second, the ledger has forgotten the nonce that stands for "this key was used"; the client knows that its key is not new,
  and could tell its wallet so.
