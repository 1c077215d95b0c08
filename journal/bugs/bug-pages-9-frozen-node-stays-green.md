# pages 9: The open page of a frozen node stays green

**Fixed.**

- **Found by** an outside test.
- **How it showed.** It still said "voting" after 66 s.
- **Cause.** The page's refresh had no timeout.
- **Fix.** It gives up after 10 s, and shows the node as offline.
- **Tests.** None in the suite. It was checked once under Node.js, against a server that never answers.
- **Cost.** None.
