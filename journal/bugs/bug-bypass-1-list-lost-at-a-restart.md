# bypass 1: A bypass list that was set on the page is lost at a restart

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A user took a site off the list by `/v1/tun`. After a restart `client.toml` put it back, and her own network saw it.
- **Cause.** The list was saved only with the switch. So it was lost while the switch was off, and ignored under `tun = true`.
- **Fix.** `data/bypass` keeps her list, beside the settings' list at that time. Hers applies until the settings' changes. The new one then applies, less the rules that she removed.
- **Not chosen.** If the page always won, a rule that she later deleted from `client.toml` would stay direct. If a changed `client.toml` won whole, adding one rule would bring back all that she had removed. Rewriting `client.toml` cannot reach flags or `bypass_files`.
- **Tests.** `a_bypass_list_that_was_set_on_the_page_outlasts_a_restart`, and `a_choice_lasts_until_the_settings_change_…`.
