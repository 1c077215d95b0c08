# N170: A gift that arrived just before a kill is not in the history, and is blamed on someone else

**Fixed.**

- **Found by** a tester of the wallet's fixes, as a sibling of [N159](bug-n159-late-gift-not-listed.md).
- **How it showed.** A client was killed just after a gift's transfer ran, and stayed off for over 6 epochs. The balance had the gift, `wallet history` did not, and the page said that someone had already taken it.
- **Cause.** The wallet dropped its saved transfer once that had expired, found the gift empty, and took that for another's doing.
- **Fix.** By then the ledger cannot say whose transfer ran, so the wallet says that. The history lists the gift as "not confirmed, and too old for the ledger to say", as it does a command's. The page says that the wallet was cut off while taking it, and that any credit that it got is in the balance.
- **Tests.** `a_gift_that_arrived_just_before_a_long_absence_is_listed_and_not_blamed_on_another`. In the first case, all 4 gifts are now listed, 2 of them in this way.
- **Cost.** A gift that someone else did take during such an absence is listed as not confirmed too.
- **Tries at breaking it.** A tester killed `wallet redeem` in the same way, and a later one still said `spent gift`. It now says what the page does (`a_gift_that_a_killed_command_took_long_ago_is_not_blamed_on_another`), and did so with real programs.
  A tester's 30 gifts under kills and pauses were each credited and listed once.
