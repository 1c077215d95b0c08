# N31: A statement counts a receipt twice while its acknowledgement is lost or late

**Open.** While the ledger has saved a receipt and the relay has not heard so, the relay's "Signed for" can count it twice, and show the excess as lost in a crash; its pay is right.

- **How it showed.** In the outside check, seed 27203 at 9db95d9. A relay that could reach one validator of four showed 1.8 MB more signed for than it had carried, and 1.5 MB less two seconds later. No disk was hurt.
  So the fix of [P10](bug-p10-false-losses.md) was incomplete.
- **Cause.** `Accounts::statement` adds the receipts that wait for an acknowledgement to what the ledger has saved, and both can hold the same bytes. A settled row can, which the test shows.
  By reading, so can an open epoch's certified total, once a receipt that was saved in one epoch has been acknowledged in the next, which fits the record.
- **Fix.** Not tried yet. The best lead is to hold in doubt whatever has been sent and not answered when a row arrives, as P10's fix does with receipts from the disk, and not to count it in the epoch of its second acknowledgement.
- **Tests.** `a_receipt_whose_payout_overtakes_its_acknowledgement_is_shown_once`, expected to fail: 2 MB are shown as 4.
- **Cost.** None.
- **Tries at breaking it.** None yet.
