# money4 7: A newcomer's first gift is reported as worth her whole account

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** With 5 GB sent to her before, a gift of 1 GB was "Redeemed 6.0 GB", and one that a stranger had taken "Redeemed 5.0 GB".
- **Cause.** A first withdrawal takes a gift in one request, and its answer shows only the balance. The wallet used it whenever its saved account was empty.
- **Fix.** It is used only for the gift with which a key that has just been made starts, since nobody else can have paid that key. Every other gift moves by a named transfer, whose amount is exact. If a first withdrawal's answer is lost, no more than the link's amount is reported.
- **Tests.** `a_first_gift_is_not_confused_with_credit_that_the_wallet_has_not_seen_arrive`.
- **Cost.** Three more requests for a first gift that is added after the start. A newcomer who joins by an invitation with credit still needs two in all.
- **Rejected.** Reading the account first leaves a race, and comparing the balance with the link's amount fails when just that much was sent.
