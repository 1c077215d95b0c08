# tools 2: after a restart, witnesses delete the ended log's newest copies first

**Fixed.**

- **Found by** an outside test. A backup needed only the newest file, every witness deleted it, and no restart was possible. With the default settings a witness kept 237 of 2,500 files of the last 5 hours.
- **Cause.** Files of another log all had the span 0, and so stayed in the order of the folder's listing. Each file's duration came from its neighbour in that order.
- **Fix.** Files are ordered by their log's place among the network's restarts, and then by height. Their times are not used for that, since a copied folder loses them.
- **Tests.** `after_restarts_files_go_by_log_and_then_by_height_whatever_their_times`.
- **Checked.** The script with the default settings keeps 2,500 of 2,500. The one with real files failed twice in its set-up, on a starved machine, and has not been seen to pass.
