# N64: A receipt that a prober saves first, and hands over an epoch later, is shown twice

**Open.** A dishonest prober that saves its own receipt, and gives it to the relay only after that epoch has settled, makes the relay's "Signed for" count it twice for about an epoch; its pay is right.

- **Found by.** The fixer of [N31](bug-n31-receipt-shown-twice.md), on reading. It was so before that fix too.
- **How it showed.** In a model of the ledger, 1,000 bytes are shown as 2,000.
- **Cause.** A row names no channels. The relay takes what the row has beyond its own count for receipts that it lost or never got, and then counts the receipt as new when it comes. The row of the epoch in which it claims that receipt puts the count right.
- **Fix.** Not tried. Leaving the relay's count behind would hide waiting receipts for good after a lost disk. The best lead is to hold a channel's next receipt in doubt whenever a row has come since its last one and had bytes that the relay could not place.
- **Tests.** Expected to fail: `a_receipt_that_a_prober_saves_an_epoch_before_it_hands_it_over_is_shown_once`.
- **Cost.** None.
- **Tries at breaking it.** None.
