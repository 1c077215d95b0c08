# swaps 12 and 21: credit is locked or unlocked for a block that is not final

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** A claim in the last block before the deadline unlocked the credit, and was then reorganised away (12). A payment that was dropped tied up 19 GB for 30 hours (21).
- **Cause.** The rule for stalled finality took any claim once the deadline had passed. The exchange locked on sight of a payment, to save a wait.
- **Fix.** A claim that is not final counts only 3 hours after the deadline. An exchange locks only for a final payment.
- **Tests.** `a_claim_in_the_last_block_before_the_deadline_moves_no_credit_if_it_is_reorganised_away`, `a_payment_that_is_not_final_ties_up_none_of_an_exchanges_credit`.
- **Cost.** A buyer must be running once her payment is final, about 13 minutes after it on Ethereum, and not merely just after she pays.
