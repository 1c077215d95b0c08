# Tables in pieces

## The problem

A measurement row is about 860 B. The table outgrew a reply's 128 MiB at 155,000 relays, and an epoch's file its 256 MiB at 250,000, so `tollgate verify` would have failed.
One row of an old epoch cost reading and hashing all of it. A table's JSON was built whole in memory. And 2,000 probers each fetched a draw of 14.7 MB.

## Tables

| Design | Verdict |
| --- | --- |
| Raise the limits | No. They are what stops a liar from filling a reader's memory. |
| A certified list of chunks' hashes, as snapshots have | No. It changes the summary, and epochs of format 1 have none. |
| **Subtrees of the tree that is already certified** | Chosen. No hash changes, so old epochs have pieces too. |

A piece is 2,048 rows and one path. A peer's file is checked piece by piece as it comes, so it needs no limit, and 8 chunks are in flight where there was 1.

| Smaller rows | Bytes | Verdict |
| --- | ---: | --- |
| As they were | 860 | |
| Probers by number in the row itself | About 440 | No. A row would no longer prove itself without the roster, and the JSON names keys. |
| **By number in a piece, which lists its probers** | 473, measured with 2,000 probers | Chosen. Leaves are as they were. |

We had guessed 320 B. But 38 rates of 8 bytes are most of what is left, and the list of probers adds 31 B a row.

## The draw

| Design | For each prober, at 200,000 relays | Verdict |
| --- | ---: | --- |
| The whole roster | 14.7 MB | Kept for a prober's first epoch, and for `verify` |
| **Changes since the last roster, byte by byte** | About 2 MB, if every score and priority changes | Chosen. The beacon's digest checks the result as before. |
| Only its own duties, certified through the log | 70 kB | Not built. A census needs the whole roster, and the ledger would scan every group for each prober. It would also spare the prober its replay of the draw. |

## At size

A test stores and reads an epoch of 300,000 relays, whose rows are over the old file's limit. Four validators on 3 cores settled epochs of 200,000 unprobed relays in files of 14 to 16 MB, and one streamed that table's 81 MB of JSON, whole and in order.
The flood that drove them did not finish in the 230 s that it was given. `tollgate verify` has not been run at that size.

## What went wrong

A piece that failed to read was at first read again with its whole file. That hid one failed read from `one_failed_read_does_not_cost_the_only_rows_of_an_epoch`, and would have made each damaged piece cost seconds. It is now reported as damage at once.

## What is left

The newest 2 epochs are in memory whole, at about 330 MB each, and the explorer reads up to 2 older ones whole.
