# field 13: The HTTP proxy refuses a query with a quotation mark

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A query with `"` or `>`, which curl sends as typed, got 400.
- **Cause.** The whole address went through a strict URI parser.
- **Fix.** Only the scheme and the authority do. The path and the query are passed on unchanged. The HTTP parser still refuses spaces and control characters.
- **Tests.** `a_query_with_a_quotation_mark_is_passed_on`, and a path in `an_address_becomes_a_path_and_a_host`.
- **Cost.** None.
