# pages4 5: The saved proxy is invisible, and Save deletes it

- **Found by** an outside test.
- **How it showed.** **If relays are blocked** always showed an empty box. Save on it deleted the proxy, and said that it was saved.
- **Cause.** An empty box means "no proxy", and the box was never filled from the setting.
- **Fix.** The box holds the saved proxy, so only clearing it removes that. Entering a mirror keeps it.
- **Tests.** `the_saved_proxy_is_shown_and_goes_only_when_its_box_is_cleared`, in Chromium.
- **Cost.** A proxy's password is shown to whoever has the page's key, who can also see the seed phrase.
