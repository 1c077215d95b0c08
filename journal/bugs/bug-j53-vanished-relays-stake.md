# J53: A sponsor cannot call back a vanished relay's stake

**Fixed.** What was left concerned only relays of c20f3a7e, which no longer run, so its expected failure is gone. From version 4 a lapsed relay's [pay waits with no row](../held-pay.md).

- **Found by** a reading of [the journal](../campaigns.md).
- **Cause.** Only a relay's own key could unbond it.
- **Fix.** From version 3 the ledger counts each sponsored relay's epochs in a row with no receipt and no score above 0, and unbonds it after 4 weeks of them. The counts end a snapshot of version 3, so earlier snapshots keep their bytes.
- **Tests.** `a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished`, `a_sponsored_relay_that_pauses_for_three_weeks_at_a_time_keeps_its_stake_across_snapshots`.
- **Cost.** A volunteer who is away for longer needs a new link. Each settlement makes a binary search for each sponsored relay.
- **Rejected, and wrong guesses.** We had feared burning a paused volunteer's held pay, and then [wrongly](bug-stakes-1-2-running-relay-lapses.md) thought that pay is held for only a week. A command for the sponsor would let him shut a working relay down, so a relay that misbehaves and still has a score keeps its stake. The scorer's last epoch of measurement cannot stand in for the count, since a relay may never have had one.
- **With pay held.** At first such a relay never lapsed, since leaving would have burned that pay. It now lapses like any other, and its count goes on. While the count lasts its pay does not age, so it is paid under its caps if it bonds again. We first ended the count after a year, to bound those rows. A review found that this burned pay which used to wait for ever, even a running relay's, so the count now has no end. The cost is a row in every epoch for each relay that never returns. Someone who sponsors himself can add one every 29 days for each stake that he locks, and a gift's and a channel's fees.
- **Their tests.** `a_sponsor_gets_back_the_stake_of_a_relay_that_has_vanished_with_pay_held`, `a_vanished_relay_that_bonds_again_after_two_years_gets_its_held_pay_and_stays`. `a_sponsored_relay_loses_no_held_pay_however_long_its_score_is_withheld` had the first one's set-up and asked for the opposite. Its relay now registers each week, as a running one of this release does, and waits 60 weeks where it waited 8.
- **What is left.** A relay of c20f3a7e does not register each week, so it lapses if it runs for 4 weeks with no score and no user. This fix brought that in. Its held pay is kept, but is paid only once it bonds again. Expected to fail, with that test's old set-up: `a_sponsored_relay_that_never_registers_again_is_paid_however_long_its_score_is_withheld`.
