# N216: The lab's test of a cheating relay fails on a starved machine

**Fixed.**

- **How it showed.** `a_relay_that_claims_thirty_times_its_link_gains_nothing_and_the_honest_are_paid` failed once on `honest_pay_share`, at a load of 100. That run's report was not kept. A run that was paused for 220 ms of every 270 gave 0.912, with 7.4 MB still held and no violation.
- **Cause.** The test was wrong. Probes that are kept from the processors give low scores or none, so the ledger holds pay, as it must. The lab waits two epochs at most for that, and counts the rest as not paid. The test accepted such a void run, and still asked it for pay and scores.
- **Fix.** Every run must now have 99% of the honest relays' bytes saved (`honest_saved_share`), which is new, and the checker compares each payout with its cap as before. The floors on pay and on scores are the same, and are waived only if the host was behind for over 5% of the time. A run that is void only for being busy still has to meet them.
- **Tests.** That one, and `held_pay_and_withheld_scores_count_against_the_system`.
- **Cost.** A starved run says nothing of those three floors.
- **Tries at breaking it.** Nobody else has checked the change. Another run that was paused as much paid the honest all that was saved, which was only 0.994, so a machine that is starved still further could fail the new floor too.
