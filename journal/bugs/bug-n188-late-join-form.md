# N188: The join form is ignored if the client has joined meanwhile

**Fixed.**

- **Found by** a tester of the fix for [N99](bug-n99-invitation-forgotten-in-a-halt.md).
- **How it showed.** While the form was open, the remembered invitation came through. The form then answered as on success, but its gift was not taken, and with a seed phrase the page showed the other key's credit.
- **Cause.** A request that nobody took was counted as a second click.
- **Fix.** Its link is redeemed by the running client, and a phrase of another key is refused.
- **Tests.** `a_join_form_that_is_sent_after_the_client_has_joined_is_not_ignored`. In the tester's case both gifts arrived, and the phrase was refused.
- **Cost.** None.
- **Tries at breaking it.** A tester sent the form twice with a spent gift, and the second answer was as on success, since the wallet knew that gift. That shortcut is gone, and the test has the case.
  Before the fix, the tester once saw a form that cut off the remembered invitation's try fail with an error about the data folder. That did not come again in 4 such races.
  Dropping the shortcut made the second click on a restore fail, since its old invitation's gift is spent. With this wallet's phrase an empty gift is now no error. The test has that case too, and the tester's passed 3 times of 3.
  For another tester, three clicks on a restore all succeeded, a fresh gift that was sent twice counted once, and another wallet's phrase was refused.
