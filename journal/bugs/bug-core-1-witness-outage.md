# core 1: an outage of the witnesses leaks files

**Fixed.**

- **Found by** an outside test.
- **Cause.** Views went on being skipped, and the journal keeps a file open for each.
- **Fix.** A validator that may not vote sends no votes. Refusing to sign them was rejected, since simplex does not journal a retried vote.
- **Tests.** `no_view_passes_while_the_witnesses_are_away`.
- **Cost.** The standing is worked out for each vote that is sent.
