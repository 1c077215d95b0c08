# W10: A gift is shown as taken while its giver can still take it back

**Fixed.**

- **How it showed.** Two pages that pasted one link both said `Done`. A newcomer was told of 1.9 GB and then stopped: its phrase found 132 MB, and the giver
  took the rest back (P5).
- **Cause.** `redeem` withdrew a few notes, counted the rest as credit, and left its transfer to upkeep.
- **Fix.** A gift moves to the account in one transfer, so only one taker gets any. `redeem` returns what arrived once that is certified, and nothing is counted
  before. The transfer is on disk before it is sent, so a lost answer is not taken for someone else's taking. Gifts no longer pay for notes.
- **Tests.** `of_two_wallets_that_take_one_gift_only_one_is_told_that_it_has_it`, `a_gift_that_was_taken_is_covered_by_the_phrase`,
  `a_gift_whose_transfer_got_no_answer_is_not_called_spent`.
  Run again, one page says `Done` and the other that the gift is taken. The stopped newcomer's phrase finds all 1,996,854,272, and the giver gets nothing.
- **Cost.** A newcomer waits for three more transactions before its first notes; the lab's crowd still models the old order. The wallet's file has a new format,
  and an older one is read back from the ledger.
- **Tries at breaking it.** Read only: lost answers, two takers and a restart. No credit is lost or counted twice. A taker whose answer is lost for over 6
  epochs is told that the gift is spent, though its own account has the credit and shows it.
