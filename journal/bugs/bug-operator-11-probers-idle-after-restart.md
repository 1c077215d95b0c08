# operator 11: After a restart some probers do nothing for six epochs

**Fixed.**

- **Found by** an outside test.
- **How it showed.** 1 to 3 of 9 stayed `bonding`, with a healthy page.
- **Cause.** A wallet rereads its purses once it has no doubt about its notes. A prober renews its bond as it starts, which changes its account while the old era's notes are being reclaimed, and so raises that doubt again. When the notes had gone, the doubt was cleared too late in that round of planning, and no event followed until the next timer.
- **Fix.** A wallet with no notes does not wait to hear of them.
- **Tests.** `a_probers_wallet_catches_up_after_a_restart_whichever_answer_comes_last`, which took 57 s without the fix.
- **Wrong guess.** That any wallet with no notes would hang. The first test passed unfixed: it takes old notes, and a transaction at the wrong moment.
- **Cost.** None.
