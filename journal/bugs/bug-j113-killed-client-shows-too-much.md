# J113: A balance is too high after a kill, or beside a second device

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** It lacked what was signed in the last 20 s.
- **Cause.** Signed totals were saved every 20 s. Asking the ledger about channels beside the account would link them.
- **Fix.** Each total is written to its slot in the file `totals` before its receipt leaves. There is no sync, so it outlives a kill and not a power cut.
- **Tests.** `the_saved_balance_of_a_client_that_was_killed_counts_all_that_it_signed`, `a_closed_channels_slot_is_used_again_and_a_damaged_slot_gives_no_total`.
- **Cost.** A seek and a write of 48 bytes for each receipt, so [a disk that hangs holds up the client](bug-record5-2-stalled-disk.md).
- **What is left.** What a second device has spent is [N193](bug-n193-a-running-copy-counts-spent-credit.md).
- **What failed.** We had a wallet whose balance is watched read its open channels at random times, with pauses that double up to 12 epochs. The expected failure then passed, but `an_open_page_and_a_strangers_payment_have_nothing_asked_about_a_note_or_a_purse` failed: validators see the account and its purses asked about in the same hours. We kept that promise. Nor could any polling make the figure exact, since a receipt is known only to the other device and its relay until it is claimed.
