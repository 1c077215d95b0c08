# wallet 11: A reclaim takes another key's gifts

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `key.bob` reclaimed the gifts of `key.alice`. A refused gift was listed as made, or as taken (walk 3, wallet 12). A line that a full disk had cut hid the next gift (wallet 15). A single invitation was kept only as a gift's link, and could not be refreshed (pages 2, walk 2).
- **Cause.** Every line of `.gifts` that was in no campaign of this key counted as its single gift, and held nothing but the link.
- **Fix.** A single gift's line has its giver and its invitation. It is listed only if the history or the ledger shows that it was paid for. An older line counts only if this key's history has its payment, or no other key has used the files. Links are found by their prefix, not by line. `gifts refresh single` works.
- **Tests.** `a_key_takes_back_no_gift_of_another_that_shares_its_files`, `a_single_invitation_is_listed_as_one_and_can_be_given_new_relays`, `a_gift_is_listed_once_after_a_refusal_under_its_id_and_a_line_that_was_cut_short`.
- **Cost.** An earlier release's gift whose history is lost is not listed if another key has used the files. At first it never was, which a tester found. Its link is still in the file, and `wallet redeem` takes it.
- **What failed, and wrong guesses.** Keeping one row for each account is not enough: the refused amount may be the first line or the last.
