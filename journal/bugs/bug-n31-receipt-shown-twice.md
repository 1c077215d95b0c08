# N31: A statement counts a receipt twice while its acknowledgement is lost or late

**Fixed.**

- **Found by.** The check of the promises.
- **How it showed.** In the outside check, seed 27203 at 9db95d9. A relay that could reach one validator of four showed 1.8 MB more signed for than it had carried, and 1.5 MB less two seconds later. No disk was hurt.
  So the fix of [P10](bug-p10-false-losses.md) was incomplete.
- **Cause.** `Accounts::statement` added the receipts that wait for an acknowledgement to what the ledger has saved. Both can hold the same bytes: when an answer is lost or late, and when a prober saves its own receipt.
  An answer in a later epoch than the saving also hid those bytes until the earlier row came.
- **Fix.** The relay keeps a count of its own, from each channel's rising total, which no row is added to. "Signed for" is the higher of that and the ledger's count, and "Not yet acknowledged" is the difference.
  After a crash or a lost disk, the relay's count catches up with whatever the ledger has that no waiting receipt can account for.
- **Tests.** `a_receipt_whose_payout_overtakes_its_acknowledgement_is_shown_once` showed 2 MB as 4. `in_any_order_of_answers_losses_and_rows_each_byte_is_shown_once` takes 4,096 random orders of receipts, claims, lost and late answers, disclosures, settlements, rows and restarts.
  The figure must be exact at every step until a restart. After one it must never fall, never be too high, and be exact in the end.
- **Cost.** The format of a relay's files changed. A receipt that was saved in one epoch and acknowledged in the next shows as not yet acknowledged until the first one's row is read.
- **Tries at breaking it.** A second fixer read it, and ran the one order that the randomised test leaves out, in which the ledger has a receipt before the relay. That is [N64](bug-n64-receipt-handed-over-late.md).
  A tester ran kills, old and empty disks, and lost answers. "Signed for" never exceeded what was signed.
