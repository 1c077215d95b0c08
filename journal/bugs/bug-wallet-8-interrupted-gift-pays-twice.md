# wallet 8: An interrupted gift, or a reload of Invite a friend, pays twice

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Ctrl-C and the same command paid 4 GB for one link of 2 GB. So did a reload after the network had not answered (pages 1). The page also offered an invitation that was spent, or was the last friend's (pages 3).
- **Cause.** Both drew a random id, and then claimed to be callers who keep theirs.
- **Fix.** Such a gift answers the next equal request until its link has been shown, unless someone has taken it. The page drops the last invitation when another is asked for, and hides one whose gift is gone.
- **Tests.** `a_gift_that_is_repeated_after_a_kill_is_paid_once_and_the_next_is_new`. The page makes the same request, and has no test of its own for an outage.
- **Cost.** The page reads one account when it shows an invitation.
- **What failed, and wrong guesses.** The form's nonce looked like the natural id. But the page that reports the failure has a new form, so sending that would still have paid twice.
- **The fix's own bugs.** A tester took the link from the listing, and got it again three days later. A gift that is a day old, or has been listed, now refuses once: `an_interrupted_gift_that_is_old_or_has_been_listed_is_not_handed_out_again`. `relay invite` had been missed.
