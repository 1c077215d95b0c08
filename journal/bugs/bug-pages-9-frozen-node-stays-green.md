# pages 9: The open page of a frozen node stays green

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It still said "voting" after 66 s.
- **Cause.** The page's refresh had no timeout.
- **Fix.** It gives up after 10 s, and shows the node as offline.
- **Tests.** `the_open_page_of_a_frozen_node_says_that_it_is_offline`, in Chromium.
- **Cost.** None.
