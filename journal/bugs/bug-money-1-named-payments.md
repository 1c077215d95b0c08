# money 1, 4, 6, 7, 8, 9 and 10: Holes in the first version of named payments

**Fixed.**

- **Found by** an outside test of [that fix](bug-known-3-restored-wallet-pays-twice.md). No release had 1, 4, 6 or 7.
- **How it showed.** Next month's list skipped the lines that an interrupted one had paid (1). A printed gift link was handed out again days later (4). c20f3a7e's campaigns and gifts could not be finished or listed without their history (6, 7). An interrupted `relay invite` paid twice (8). A second device called unpaid equal lines sent (9). `#¡REF!` passed for a comment (10).
- **Cause.** An interrupted run now lasts for ever, so it answered commands that were not its repeats. Older gifts have no name in the ledger, and `relay invite` gave none.
- **Fix.** An old list or gift no longer answers a new command unasked, and older gifts are still looked for. At version 3, an older unfinished campaign says how to reclaim it.
- **Tests.** `next_months_list_is_not_taken_for_the_answer_to_last_months_question`, `an_interrupted_gift_that_is_old_or_has_been_listed_is_not_handed_out_again`, `an_earlier_releases_gift_is_listed_though_its_history_is_lost`, `a_restored_wallet_names_paid_and_equal_lines_though_a_repeat_was_refused_for_its_size`, `an_earlier_releases_unfinished_campaign_is_finished_or_reclaimed_from_another_machine`, `a_relays_invitation_whose_link_was_never_printed_is_paid_for_once`.
