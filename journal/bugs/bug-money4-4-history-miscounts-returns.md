# money4 4: A giver's history counts returned allowances twice, or not at all

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** 6 GB were given and 8 GB listed as redeemed, after she redeemed her own link. 4 GB that a revocation returned had no line.
- **Cause.** The history listed every link in the state `returned`, and only once its batch had closed.
- **Fix.** It lists what each closing batch says that it returned, and each gift that was taken back before, unless `wallet redeem` has a line for it. See [the design](../returned-gifts.md).
- **Tests.** `a_givers_history_has_each_returned_allowance_once_on_any_machine`, `gifts_that_a_revocation_alone_has_returned_are_listed_so`.
