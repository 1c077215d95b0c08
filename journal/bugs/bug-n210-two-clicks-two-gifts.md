# N210: Without scripts, a double click pays for two gifts and shows one

**Fixed.**

- **Found by** a tester of the client.
- **How it showed.** In Chromium with JavaScript off, two clicks on "Make an invitation" for 0.5 GB took 1,002 MB, 3 times of 3. The first link was only in `wallet.gifts`.
- **Cause.** Only the page's script guarded against a second click.
- **Fix.** The form carries a nonce. A request with the nonce and amount of the last that succeeded shows that invitation again, and waits for it if need be, unless it comes over 2 s after that was made.
- **Tests.** `a_second_click_on_one_form_makes_no_second_gift`, which runs the programs. In the tester's case each double click took 501 MB.
- **Cost.** None. A request with no nonce, or after one that failed, still makes a gift of its own.
- **Tries at breaking it.** The first fix had no limit in time. A tester pressed Back and asked for another invitation, and got the first friend's link again. The test now has that case.
  With the limit, Back gave a tester a new link, and clicks up to 1.5 s apart made one gift.
- **Later.** A reload after a lost answer still paid twice. [One mechanism for every form](../forms.md) replaced the timer, and `one_form_makes_one_gift_at_a_second_click_after_a_restart_and_beside_a_refused_amount` replaced the test.
