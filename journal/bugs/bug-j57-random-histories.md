# J57: The wallet's random histories had run too few seeds

**Fixed.**

- **Found by** running seeds 160 to 700 of all three kinds. One failed.
- **How it showed.** A device gave a balance that lacked 1.6 GB. No credit was lost.
- **Cause.** It read the account, and then the purses. In between, another device had refunded both purses to the account. The account was read again only after a purse that the device knew, or a prober's.
- **Fix.** It is read again after any purse that the record lacks.
- **Tests.** `a_restore_counts_the_purses_that_another_device_collects_between_two_of_its_readings`.
- **Cost.** One more read in a restore.
- **Rejected, and wrong guesses.** Seed 252 failed only when the other two kinds of history had run first in the same process, so it seemed at first not to repeat.
