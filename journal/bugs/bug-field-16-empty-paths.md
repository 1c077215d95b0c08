# field 16: Label lists and empty paths are misread

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A list's title and `#N/A` were given paid links, and `# 12` was skipped. `key = ""` gave `error: : No such file or directory`.
- **Cause.** Every line was a label or a comment. Nothing checked a path before it was opened.
- **Fix.** A table, an error cell and a line that may be either are refused by line number. An empty path is refused by the setting's name.
- **Tests.** `labels_are_read_as_editors_and_spreadsheets_save_them`, `an_empty_path_in_a_configuration_is_named`.
- **Not detectable.** A heading in a list of one column is a line of text like any label.
- **Cost.** A configuration is parsed twice. `data = ""` must be written `data = "."`.
