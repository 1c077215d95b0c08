# tools5 6 and 7: Commands miss a loss, and never take an undone gift again

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** The first `gifts list single` after a declared loss called an undone gift `taken`. A key with no running client never got its undone redemption back.
- **Cause.** The listing judged its history before any answer had told of the restart. Only a running wallet took gifts again.
- **Fix.** Both are mended by [one way to follow the ledger](../following-the-ledger.md).
- **Tests.** `the_first_listing_after_a_restart_does_not_call_an_undone_gift_taken`, `an_allowance_whose_taking_a_restart_has_undone_is_taken_again_and_renews`.
