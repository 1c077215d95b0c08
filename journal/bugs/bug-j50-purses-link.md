# J50, J51 and J118: What validators can link through a purse

**Open.**

- **Found by** an outside reading of this journal.
- **How it showed.** A validator and one relay tie all of a purse's channels to an address (J50). A first look at the balance asks about the account and its purses within seconds (J51). A restore shows one unspent note, which another device may put into a new purse (J118).
- **Cause.** A purse is one pseudonym [by design](../purses.md), and a question leaves no trace that another device could see.
- **Tests.** Expected to fail: `nothing_in_the_log_joins_a_users_channels_at_two_relays`, `a_first_look_at_the_balance_does_not_ask_about_the_account_and_a_purse_together`, `a_note_that_a_restore_has_shown_goes_into_no_new_purse_of_another_device`.
- **Rejected, and wrong guesses.** These were reasoned, and not built. A purse for each relay needs a note and a pass for each, which breaks the bounds on fees and on notes. Asking about purses at unrelated times leaves the balance unknown for hours after each start. A restore could deposit the note that it has shown, but not if it is cut off, and the other device would then ask about its next note beside the account.
