# money4 5: A holder of two allowances is not told of a revocation

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** The revoked one vanished from `wallet allowances`, and from the page.
- **Cause.** Allowances were marked as revoked only if the ledger listed none.
- **Fix.** Each one that leaves the ledger's list is looked up, and shown as revoked if it has ended, until a new allowance comes. One that a restart lost, or that a new one pushed out at its cap, is not blamed on its giver. The page names the amount.
- **Tests.** `a_holder_of_two_is_told_which_was_revoked_until_a_new_one_comes`, `an_allowance_that_a_restart_has_lost_is_not_blamed_on_its_giver`.
