# redeem 2: Two copies of a key that redeem one gift together both report all of it

**Fixed.**

- **Found by** an outside test. The gift was paid once, but a script that adds up what `wallet redeem` reports counted it twice.
- **Causes.** There were three, one for each pair of ways to take a gift.

| Ways | Cause | Fix |
| --- | --- | --- |
| Two transfers | Both signed the same bytes, and the ledger answers a repeat as it did the first. | The signature is hedged, as a payment's is, so the second is refused for its nonce. |
| Two first withdrawals | The loser saw the gift named in the account's memo, and took that for its own work. | Only the device whose memo it is counts it. |
| A transfer, then a first withdrawal | The withdrawal ran on the transfer's credit, and took nothing from the gift. Its answer looks the same either way. | The wallet then asks whether the transfer's name is used. |

- **Cost.** One query after a first withdrawal. A client that has just made its key skips it, so a newcomer still needs two requests.
- **Rejected.** The ledger could refuse a withdrawal whose gift is empty, but only from version 4.
- **Test.** `of_two_copies_of_a_key_that_redeem_one_gift_together_only_one_reports_it` tries each pair at 8 offsets.
