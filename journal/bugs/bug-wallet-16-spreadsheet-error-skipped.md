# wallet 16: A list skips a row whose account is a spreadsheet's error

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `#N/A,2GB` was passed over with status 0. In a file of labels, `#N/A` got a paid link, and `# 12` got none.
- **Cause.** `#` begins both comments and errors.
- **Fix.** An error is known by its shape, and refuses the file. So does a label's line that begins with `# ` and a digit.
- **Tests.** `a_list_that_pays_nobody_or_is_unclear_is_refused`, `labels_are_read_as_editors_and_spreadsheets_save_them`.
- **Cost.** A comment such as `#TODO!` needs a space.
- **What failed, and wrong guesses.** A list of the English errors would miss translated ones, such as `#NV`.
- **What is left.** A title above a column of labels cannot be told from a label (J54). The command prints the first label.
