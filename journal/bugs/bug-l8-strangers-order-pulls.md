# L8: A stranger spends any prefix's budget of pulls

**Fixed.**

- **How it showed.** Five scored relays that only registered a victim's tag ordered 12 pulls of it, and its next rise waited 31 epochs.
- **Cause.** Any scored relay that moved ordered three pulls in its new prefix, before anyone had found it there.
- **Fix.** A relay that comes to an occupied prefix orders no pulls until it has answered there. So that it cannot dodge pulls by moving on, a relay that has moved is listed as a newcomer, and has no score until it has been pulled in its new prefix.
- **Tests.** `strangers_that_borrow_a_working_relays_tag_order_no_pulls_of_it`, `a_relay_that_moves_into_an_occupied_prefix_has_no_score_until_it_is_pulled_there`.
- **Cost.** A relay that moves into an occupied prefix goes one epoch without a score, or longer if that prefix's budget is spent. Its pay is held meanwhile.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
