# core leads: votes and departures while the committee changes

**Fixed.**

- **Found by** reading, after an outside test.
- **How it showed.** Three approvals of five did nothing once the committee was four. A leaver that was approved again after the dealing let another resign, which left three. `spare_faults` counted members that were heard and did not vote.
- **Cause.** Votes were counted only as one was cast. A resignation ignored who had been dealt shares. The metric went by connections.
- **Fix.** From version 3, each block carries out votes that have become a quorum, and a resignation counts only those who have shares. The metric goes by members' reports.
- **Tests.** `votes_that_are_a_quorum_of_a_smaller_committee_are_carried`, `a_leaver_that_is_approved_again_after_the_dealing_lets_no_other_leave`, `members_that_are_heard_and_do_not_vote_leave_no_fault_to_spare`.
- **Cost.** None measured.
- **What failed, and wrong guesses.** That an evicted member is dealt shares when a newcomer's turn comes first looked like a fourth bug. It is a member until the departures' turn, which retires those keys, so it gains nothing but that turn.
