# N142: A monthly quota is carried and not paid, or slows users for nothing

**Partly fixed.** A relay whose quota must last until its held pay is paid sends its users to other relays meanwhile. But a user with no other relay gets 1/8 of its score then, and if that score is under about 30 kbps, much stays held.

- **Found by** a tester of the operator's tools.
- **How it showed.** At 400 Mbps a quota of 2 GB was carried in 40 s. 44 kB was paid, and the rest stayed held. At 8 Mbps with 500 GB, users fell to 0.85 Mbps after 3 epochs, with no notice.
- **Cause.** A quota lowers the claim, and so the cap, until paying all of it takes about 3 days of scores. But a relay whose quota is used rests, and gets no score. And held pay was taken for a backlog after two epochs, though a lowered claim is meant to have it held.
- **Fix.** Under a lowered claim, pay is a backlog only once it is half a week of cap. And once the rest of the quota is 1/4 of the pay that no cap covers, plus 2 s of the link, users get 1/8 of the score, and probes twice the score. `relay status` says so.
- **Second fix.** It also tells clients that it is draining, which probers ignore, and goes on taking sessions. It calls users back once twice the reserve is left. In the model of a month, users who have other relays get at least 98% of the quota at full speed, and at least 98% is paid. No live relay has been watched through a pay-off.
  Serving probes alone was not built. A probe would have to prove itself before it attaches, so any relay could find its probes by saying that it rests.
- **Tests.** `however_fast_the_link_a_quota_lasts_until_it_has_been_paid` (a model of a month), `a_relay_slows_down_before_its_quota_ends_with_pay_held`, `a_relay_that_is_paying_off_slows_its_users_and_is_still_measured_at_its_score` and `a_claim_that_a_quota_has_lowered_makes_held_pay_no_backlog`, and `users_get_the_full_speed_for_all_of_a_quota_that_probes_leave`. Expected to fail: `users_with_no_other_relay_get_the_full_speed_for_nine_tenths_of_a_quota`.
- **Cost.** The slow part: 1.9 Mbps with 500 GB, and a crawl with a few GB. Users never get under 5 kbps, so a score under about 30 kbps is not paid off in full.
- **Tries at breaking it.** The model found that the quota's last second could still pass at full speed.
  The tester's cases were run again. With 500 GB, users kept 7.96 Mbps for 6 epochs. With 2 GB the relay slowed at 1.53 GB, kept its score, and was paid in every epoch.
  But epochs of 30 s make that score 3.9 kbps. It was paid 15 kB in an epoch and used 55 kB, so the rest of that quota would pay off under a tenth.
  A tester's users kept 7.96 Mbps of 8 under a quota of 500 GB. Quotas of 1 and 2 GB slowed them at about 77% and kept their scores, also through a kill. Nobody waited for the pay-off.
