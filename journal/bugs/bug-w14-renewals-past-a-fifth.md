# W14: A client renews a channel again and again, past a fifth of its wallet

**Fixed.**

- **Found by** an outside test's record.
- **How it showed.** A light user with 875 MB had 20.7% of it prepaid just after a halt, and then 22.5%, for about 20 s in all.
- **Cause.** The first step is [the stated exception](bug-wallet-18-stated-bounds.md): each of 3 sessions got a successor of the least size, 4 MiB. The second was a bug. By the client's clock the old channels were in their last epochs, while the ledger's epoch was overdue, so they were not yet given back. The reserve to keep was a third of all that the session had, with its old channel, but only the successor counted towards it. Each top-up may take the least size even with no room, so the session renewed by 4 MiB four times.
- **Fix.** Only the channels that count towards the reserve go into its size.
- **Test.** `an_overdue_epoch_makes_a_client_prepay_only_the_least_over_a_fifth`. A halt alone did not show the bug, since the ledger must take orders while its epoch is overdue.
- **Cost.** While an old channel waits to be given back, its relay may hold more than its even share of the fifth.
- **What is left.** The exception: each session may have a channel of 4 MiB beyond the fifth, or its connections would end with the old one.
