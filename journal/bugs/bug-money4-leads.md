# money4 leads: Five smaller faults of gifts and allowances

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** (1) A 17th allowance was put off with no word. (2) With its file lost and its account empty, a giver could not find an `--invite` campaign again. (3) `wallet allowances` reported nothing collected when it sent a refused period again. (4) A cap, reclaim or revocation that was stopped with Ctrl-C was carried out by any later restart. (5) A giver whose account ran short still read only "Still renewing".
- **Cause.** (1) Nothing showed the list of those put off. (2) The order wanted credit for passes before it saw that it was paid for. (3) An order that an earlier round had signed counted as a repeat. (4) Nothing ever settled a decision that was saved as awaited. (5) Only holders read the giver's account.
- **Fix.** (1) `redeem` and `allowances` say how many wait, and to keep their links. (2) Finding what is paid for needs no credit. (3) A period counts if this wallet's order for it ran. (4) The wallet settles such a decision when it next follows the ledger: it stands if the ledger has it, and otherwise the one before it does. (5) `gifts list`, its JSON and the page say what the account lacks for the next period.
- **Tests.** `an_allowance_for_which_there_is_no_room_holds_up_no_other_and_is_accepted_later`, `invitations_whose_file_is_lost_are_found_by_an_account_that_is_empty`, `a_period_that_was_signed_for_in_an_earlier_round_is_reported_when_it_arrives`, `a_decision_that_was_stopped_in_time_is_not_carried_out_by_a_later_restart`, `a_giver_is_told_what_her_account_lacks_for_the_next_period`.
- **What is left.** If a restart comes before the wallet has looked again, it cannot know whether a stopped decision had run. It then carries it out, and says so.
