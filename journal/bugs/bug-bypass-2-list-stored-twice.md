# bypass 2: A rule that is deleted from the settings stays direct while the switch is on

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The TUN was turned on from the page, a rule was deleted from `client.toml`, and the client was restarted. That site still saw the user's address.
- **Cause.** `data/tun` had its own copy of the list, which won over `data/bypass` and the settings.
- **Fix.** `data/tun` now only says that the switch is on. The list is saved before the switch.
- **Tests.** `a_rule_that_is_deleted_from_the_settings_ends_though_the_switch_is_on`, `an_old_switchs_list_sends_nothing_directly_that_the_settings_or_the_page_have_dropped`.
- **Cost.** `data/tun` has format 2. An old one's list is read once. If there is no `data/bypass`, nothing says whether a rule that only the switch has was added on a99c1319's page or deleted from the settings. We drop it, with a warning, since keeping it is this leak. A list that was given by flags must be given again.
