# pages 4: The page misreports what a form did

**Fixed.**

- **Found by** an outside test. This also covers pages 5, 6, 7 and 12.
- **How it showed.** Add credit said "Done" for a link that added nothing. Invite many showed its warning twice, and refused "My family". One mistyped word erased a whole phrase. In a halt, a payment that later arrived was reported as "nothing was sent".
- **Cause.** Redeeming is safe to repeat, and the page took success for credit. A name could have no space. The last was not reproduced: by reading, a repeat that cannot reach the ledger did not look for its pending predecessor.
- **Fix.** The page says when no credit was added, keeps the phrase, and gives the wrong word's number. Names may have spaces and half-spaces. Such a repeat is reported as unconfirmed.
- **Tests.** `the_page_neither_offers_a_spent_invitation_nor_says_that_it_added_credit`, `a_name_may_have_spaces_and_half_spaces`. The rest are in `end_to_end/user/forms.rs`.
- **A second fix.** A join shows a notice under its button while it waits, and again after a reload. Saving a detour answers with "Saved", and no longer with a redirect. [Pause waits for no invitation](bug-pages-11-unchanged-limits-restart.md).
- **Rejected.** Answering a slow join early, with a page that polls. Its error would then have no request to go back on.
