# apps 1 to 4: Batches and lists that were cut short are paid twice, or not at all

**Fixed.**

- **Found by** an outside test.
- **How it showed.** An unnamed batch was silently paid for again once a link had been taken (1), and its listed links were handed out again days later (2). After a cut list was finished without its sent lines, `--again` skipped those (3). With a campaign's file lost, `gifts reclaim single` took the campaign (4).
- **Cause.** A batch had only two answers, the same or a new one, and no question. A list's run could end only by its own requests. A campaign's links were saved unmarked, like an earlier release's single gifts.
- **Fix.** A batch that is used, listed or over a day old is refused once, with its name. A run ends when later payments cover its other lines, after one refusal. A campaign's links say so.
- **Tests.** `an_equal_order_asks_once_if_the_links_of_one_that_was_cut_short_may_be_out`, `a_list_that_was_finished_without_its_sent_lines_is_paid_whole_when_it_is_wanted_again`, `a_campaign_whose_file_is_lost_is_not_taken_back_with_the_single_gifts`.
- **Cost.** One question in each case.
- **Rejected, and wrong guesses.** Ending such a run silently would pay its first lines twice when an interrupted `--again` is resumed after an unrelated, equal payment. One refusal was not enough either: a plain rerun a day later paid them twice (purses 1), so such a list now always needs `--again`.
- **What is left.** c20f3a7e marked no link. If its campaign's file is lost, repeat the campaign's command before reclaiming single gifts.
- **The fix's own bugs.** An unnamed batch's name is only in its file, so marking its links stranded them (purses 4), and a refresh did not count as a listing (purses 5): `an_unnamed_batch_whose_file_is_lost_is_among_the_single_gifts`, `a_link_that_a_refresh_has_printed_is_not_handed_out_again`.
