# inputs 5: A gift that its holder kept is listed as returned

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** She sent the giver one unit and herself the rest, or bonded the gift. `gifts list` and `history` said that 200 GB had come back.
- **Cause.** The wallet took "ended with no period paid" to mean returned.
- **Fix.** A link is returned only on evidence that its holder cannot make. Any other that has gone is `revoked`, with one period. A single gift of which its giver got only a remainder is no longer `returned` either. See [the design](../returned-gifts.md).
- **Tests.** `a_gift_that_its_holder_has_kept_is_never_listed_as_returned`, `a_single_gift_of_which_its_giver_got_only_the_crumbs_is_not_listed_as_returned`.
