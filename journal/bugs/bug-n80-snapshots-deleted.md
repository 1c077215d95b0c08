# N80: A typo in the network file, or a file's wrong owner, makes a validator delete its snapshots

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** One start or export with a stray character in `name`, or with snapshots that root had copied back, deleted them all. On one survivor that lost nearly all of 480 confirmed transfers. On all four validators it lost the ledger.
- **Cause.** A snapshot that could not be read or verified was taken for damaged, and deleted. Nothing in the folder said whose it was.
- **Fix.** A folder names its genesis, and is refused under another, or if one of its files cannot be opened. A snapshot that fails its check is passed over, and deleted only once newer ones replace it.
- **Tests.** `a_mistyped_network_file_is_refused_and_costs_no_snapshot`, `a_file_that_cannot_be_opened_is_named_and_not_taken_for_missing`, `a_snapshot_that_reads_back_wrong_stays_until_newer_ones_replace_it`.
- **Cost.** A damaged snapshot takes its room for longer. A file that cannot be opened stops a start until the operator mends or removes it.
- **Tries at breaking it.** A tester made twelve parts of the folder unreadable in turn, and gave it another network's files, a typo, and an old configuration after a restart. Nothing was lost.
