# N208: A kill forgets an invitation that the page has confirmed

**Fixed.**

- **Found by** a tester of the client.
- **How it showed.** Invitations that were pasted under "Add credit" took a client from 4 known relays to 8. Killed 1 s after "Done", it came back with 4, in 4 runs of 4.
- **Cause.** The list of relays was saved only at the next survey or stop.
- **Fix.** The page saves it before it answers, and says so if it cannot.
- **Tests.** `an_invitation_is_on_disk_once_the_page_has_taken_it`, which runs the programs. In the tester's case all 4 killed clients came back with 8.
- **Cost.** One write for each invitation. `wallet redeem` still takes only an invitation's credit, and keeps none of its relays.
- **Tries at breaking it.** On a full disk, a tester found that the failed save kept the invitation's gift from being tried. The gift is now tried first, and the save's error is given afterwards. That order has no test.
  The tester's case then passed.
