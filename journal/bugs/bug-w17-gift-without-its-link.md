# W17: A gift whose answer is lost is paid for, and its link never shown

**Fixed.**

- **How it showed.** The ledger halted while `wallet gift` waited. The gift was paid for, and the error named neither its link nor the file that had it.
- **Cause.** Only success named `wallet.gifts`.
- **Fix.** The error has the link and the file, on the page too. The gift is pending in the history (W4), and the command that learns how it ended names the file, as do `wallet history` and the guide.
- **Tests.** `a_gift_whose_answer_is_lost_has_its_link_in_the_error`. The outside check `gift_whose_answer_is_lost` passes.
- **Cost.** None.
- **Tries at breaking it.** Read only: every error after the transfer is sent has the link. No fault was found.
