# N64: A receipt that a prober saves first, and hands over an epoch later, is shown twice

**Fixed.**

- **Found by.** The fixer of [N31](bug-n31-receipt-shown-twice.md), on reading. It was so before that fix too.
- **How it showed.** In a model of the ledger, 1,000 bytes are shown as 2,000.
- **Cause.** A row names no channels. The relay takes what the row has beyond its own count for receipts that it lost or never got, and then counts the receipt as new when it comes. The row of the epoch in which it claims that receipt puts the count right.
- **Fix.** When a row takes the ledger's count above the relay's, the relay first asks for the totals of the channels that are in use or have a receipt waiting. Others are looked up when they are next offered. Only what a receipt has above that total is news.
  Until a channel has been checked, its receipts are in doubt. The relay's count now catches up with rows only, since an open epoch's total could bring in such bytes unnoticed.
- **Tests.** `a_receipt_that_a_prober_saves_an_epoch_before_it_hands_it_over_is_shown_once`, `a_receipt_that_was_saved_before_its_channel_was_ever_offered_is_shown_once` and `…_though_no_channel_can_be_looked_up`.
  The first was a test of the accounts alone, which went round the table of channels. It now runs a whole relay, and also asks for the exact figure.
- **Cost.** The format of a relay's files changed. After such a row there is one query for each 1,024 channels in use, and one lookup for each older channel that returns. Anyone with a channel can bring that about once an epoch.
  After a crash, "Not yet acknowledged" can be low by what was on disk, until that epoch's row is read.
- **Tries at breaking it.** By its fixer's reading: a second receipt that is saved while the first is handed over would have hidden in the open epoch's total, which is why that no longer counts.
  A tester held probers' packets for 9 to 16 s, nine times. What was signed never exceeded what was carried, as it did on the old build.
