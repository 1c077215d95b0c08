# K11: Approvals never expire, so waiting nominees can become a third

**Fixed.**

- **How it showed.** Two nominees were approved as two of nine, waited until three members had left, and joined as two of six.
- **Cause.** An approval outlived the committee that it was given for.
- **Fix.** When a departure lowers the `f` that the members would have with any number of the nominees, nominees that have no key shares yet lose their approval. No clock is involved, since waiting does no harm while the committee stands.
- **Tests.** `nominees_who_wait_for_the_committee_to_shrink_do_not_become_a_third_of_it`, `nominees_must_ask_again_when_members_leave_by_themselves`, `a_nominee_that_never_starts_keeps_no_others_approval_alive`.
- **Cost.** A rule changed. An honest nominee may have to be approved twice.
- **Tries at breaking it.** A reviewer broke the first fix, which looked only at the `f` of members and all nominees together. With a third nominee that never started, two still joined as two of six. That was run, and is fixed.
  A quorum that approves more than it can bear if some never start is not stopped.
  The second fix was only read. It checks every size that the committee could reach, at each departure, so several small departures cannot add up unseen. Nothing was found.
