# pages4 1: A second invitation pays twice

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** She asked for another on the first one's result page, and reloaded before the answer. The page showed the first friend's link as "Your invitation", and she paid again in 7 of 14 tries.
- **Cause.** A page showed the result that its address named, though a newer one existed. Every form did so, and a relay's page too.
- **Fix.** It is in the code that all forms share. A result page shows its own success once, and after that the form's newest submission, or nothing while that is under way. An invitation that no page has shown appears even after Back. The user's page also lists earlier invitations that still wait.
- **Tests.** `a_result_page_that_is_loaded_again_does_not_pass_its_success_off_as_the_next_submissions`, and in Chromium `a_paying_form_that_is_sent_from_its_own_result_page_shows_its_new_result_after_a_reload` and `on_anvil_a_volunteer_sells_by_command_and_through_the_page_and_has_earnings_passed_on`. Buying has no form on its result page.
- **Rejected.** Always showing the newest would give two tabs that send together one link for two friends: `two_tabs_that_send_a_form_together_each_show_their_own_result`.
