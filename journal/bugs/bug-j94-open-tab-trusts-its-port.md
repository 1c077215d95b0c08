# J94: An open tab trusts whoever takes its port

- **Found by** a review of the known bugs, which showed that the verdict "no fix possible" was wrong.
- **How it showed.** Once a node had stopped, another user could take its port. His form or payment address then appeared in the real tab, with no click, and an open form sent him what was typed into it.
- **Cause.** The page's script put any answer from its own address into the page, and nothing checked where a form or a link was going.
- **Fix.** Each page has a random id and a proof, which only the listener that made it can compute again. The script believes only an answer with that proof, and gets one before each link or form. See [the design](../open-tabs.md).
- **Tests.** `an_open_tab_shows_nothing_from_whoever_takes_its_port` and `an_open_form_sends_nothing_to_whoever_takes_its_port_and_its_links_lead_nowhere`, in Chromium.
- **Cost.** A tab no longer follows its node across a restart: it says so, and must be opened again. Each click takes one more round trip, and visible pages of forms now poll too.
