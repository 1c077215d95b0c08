# datagrams 9: `send-list` skips wrong rows in silence, and pays the rest

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Three rows were passed over, with status 0: `#YOK,2MB,# Ali`, `#YOK,#YOK` (`#YOK` is the Turkish `#N/A`), and a first row that began `Order #12,`.
- **Cause.** An error with no punctuation was known only if all the rest of its line was an amount. And a heading was judged by what stood before its `#`.
- **Fix.** Such an error is known by what follows it first: an amount, or an error too. A line with an account anywhere in it, or a `#` before a digit, is no heading. Each of these lists is now refused whole, by its line.
- **A sibling.** A line of `--labels` that held only an invisible mark was paid as a gift. It now counts as empty.
- **What failed.** The first form read only two cells as the amount, so `#YOK;1,5 GB` was skipped, which had been refused before (copies 2). It also missed a mistyped account after `Order #12`, the Arabic letter mark and the isolates, and an error behind such a mark (copies 5). The second still skipped `#YOK;500` and `Order # 12`, and paid for `# ` with a mark after it (blames 5). In a table, any figure after such an error now counts.
- **Rejected.** Refusing every `#WORD` in capitals would refuse `#TODO`, which the last release took for a comment.
- **Tests.** `a_list_that_pays_nobody_or_is_unclear_is_refused` and `labels_are_read_as_editors_and_spreadsheets_save_them` have the cases, and failed without the fix.
- **Cost.** A comment such as `#TODO 2GB for Ali` is refused, with the advice to put a space after the `#`. So is a heading such as `Payroll #12`. A row that begins `#Error` or `########` is still a comment, as the manual says of any `#`. A named batch that an earlier release made with an invisible line now has one label fewer, so repeating its command is refused (copies 7).
