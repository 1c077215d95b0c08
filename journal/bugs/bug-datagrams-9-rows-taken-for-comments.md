# datagrams 9: `send-list` skips wrong rows in silence, and pays the rest

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Three rows were passed over, with status 0: `#YOK,2MB,# Ali`, `#YOK,#YOK` (`#YOK` is the Turkish `#N/A`), and a first row that began `Order #12,`.
- **Cause.** An error with no punctuation was known only if all the rest of its line was an amount. And a heading was judged by what stood before its `#`.
- **Fix.** Such an error is known by the next cell alone: an amount, or an error too. A line with an account anywhere in it is no heading. Each of these lists is now refused whole, by its line.
- **A sibling.** A line of `--labels` that held only an invisible mark was paid as a gift. It now counts as empty.
- **Rejected.** Refusing every `#WORD` in capitals would refuse `#TODO`, which the last release took for a comment.
- **Tests.** `a_list_that_pays_nobody_or_is_unclear_is_refused` and `labels_are_read_as_editors_and_spreadsheets_save_them` have the cases, and failed without the fix.
- **Cost.** A comment such as `#TODO 2GB for Ali` is refused, with the advice to put a space after the `#`.
