# N200: After a `wallet redeem` that was killed before it sent, the next refuses the gift

**Fixed.**

- **Found by** a reader of [N170](bug-n170-gift-just-before-a-kill.md)'s fix.
- **How it showed.** The command was killed between recording its transfer and sending it, and run again over 6 epochs later. It said "an earlier command may have paid the same", and told the user to ask the payee. A third run took the gift.
- **Cause.** The guard against paying twice also applied to a gift that still had its credit.
- **Fix.** Such a gift is taken at once.
- **Tests.** `a_gift_that_a_killed_command_never_took_is_taken_at_the_next_try`. With real programs, 3 such gifts of 3 were taken at the next try.
- **Cost.** None. The history still lists the first try, as not confirmed.
- **Tries at breaking it.** A tester killed 20 redeems, and each gift arrived exactly once.
