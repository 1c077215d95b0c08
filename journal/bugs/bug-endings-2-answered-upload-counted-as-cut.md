# endings 2: A whole, answered upload is reported as cut

- **Found by** an outside test of the fix in [how a connection ends](../how-a-connection-ends.md).
- **How it showed.** A site read a POST of 100 kB, answered, and closed with a reset. 1 to 6 of 6 were counted as cut, by each route.
- **Cause.** Only a confirmed end cleared a large upload, and a site that has reset takes no end.
- **Fix.** An upload is also whole if the site spoke after all of it was passed on, and has acknowledged all of it. A bypassed socket shows that. An exit says it with code 3 in its `Stop`, which older clients take as any other code.
- **Rejected.** Trusting the answer alone. A site that refuses early, while the rest is in the exit's socket, would have cut an upload unreported.
- **Tests.** `an_answered_upload_whose_site_then_resets_is_cut_only_if_the_site_lacks_some`.
- **Not changed.** An exit of 30d6a837 cannot say what its site has. Behind one, a large upload that ends in a reset is still reported, though it may be whole.
