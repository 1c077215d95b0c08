# A relay's log of receipts

**The problem.** a99c1319 replaced a file of all unacknowledged receipts once a second, and also appended each receipt to an unsynced
file, on the thread that carries traffic. A power cut lost a second's receipts that the statement already showed
([J34](bugs/bug-j34-j35-unclaimed-receipts.md)). A disk that hung froze every user ([record5 2](bugs/bug-record5-2-stalled-disk.md)).

**The design.** One log, `receipts`. The traffic thread only notes which channels have changed. One task takes each such channel's newest claim
and appends it on a blocking thread. The first write after a quiet spell goes at once. After that, writes are 50 ms apart and syncs 500 ms.
The statement counts a receipt once it is synced, or the ledger has it. The log is compacted whenever `channels` is written: after acknowledgements, and each minute in which there was news.

Records have one size and a checksum each, so a damaged one hides no other. With length prefixes it would hide all that follow.
A run compacts before it first appends, so nothing follows a torn tail. A failed write [halts the relay](bugs/bug-record2-1-full-disk-relay-works-unpaid.md), which first claims what it has.

**Choosing the pauses.** A small C program made each design's system calls and thread wake-ups, on ext4 in a busy virtual machine.
It is a model: it leaves out encoding and hashing, and the relay itself was not timed. The figures are µs of CPU for each receipt in 3 runs, pacing included.

| Design | 10 receipts/s | 100 | 1,000 |
| --- | --- | --- | --- |
| Pacing alone | 184, 178, 214 | 33, 35, 37 | 13, 16, 18 |
| a99c1319 | 240, 272, 271 | 42, 44, 49 | 17, 21, 24 |
| Write and sync each receipt | 339, 318, 313 | 128, 143, 162 | 112, 115, 135 |
| Write and sync every 100 ms | 303, 318, 337 | 47, 55, 53 | 15, 18, 21 |
| Write every 20 ms, sync every 250 | 257, 237, 273 | 53, 52, 57 | 14, 19, 21 |
| **Write every 50 ms, sync every 500** | 272, 254, 267 | 41, 45, 46 | 14, 18, 19 |

Our first choice was 50 and 250 ms. In a second set of runs it cost 47, 48 and 58 µs at 100 receipts a second, against a99c1319's 42, 44 and 52.
The chosen pauses are the shortest tried that cost no more than before.

**What it costs.** A kill can lose the last 50 ms of receipts, or those that came during a slow write, where a99c1319 lost none.
A power cut can lose 500 ms, where it lost a second. Either matters only if those users never return, and the statement has not shown them.
Meanwhile it lists their bytes as in flight. Wallets now [hand those in](handing-in.md).

**Testing a power cut.** The simulation now notes each file's length at every sync, and a cut drops the rest.
The old test emptied a file by name, and would have passed once that name was out of use.

**Found on the way.** The test ledger went on serving epochs that a restart had undone. So
`a_statement_follows_the_ledger_after_a_restart_that_undid_its_epochs` failed with 4 seeds of 6 before this change, though not with its usual one.

**On the real programs.** `scripts/relay-cpu --users 100 --turns 1` ran six times for each release, in turns, beside other tests. The relay's CPU over shadowsocks-rust's was 2.78, 2.93, 3.15, 3.36, 3.90 and 3.53 at a99c1319, and 2.96, 4.17, 3.28, 4.25, 3.09 and 3.05 at 970905a7. The medians are 3.26 and 3.19. The runs vary too much to show a difference of under about a fifth.

## The count of what was carried

An outside test killed a relay during a halt, 3 s after it had carried 21 MB. Its receipts were safe, but its statement was all zeros, and it said "0 B this month". The count was written once a minute, and receipts from before a restart show only as far as the count covers them, since the ledger may have them already.

| Option | Verdict |
| --- | --- |
| Write the accounts with each sync | Two more files replaced twice a second, which the log was made to avoid |
| Raise the count to the recovered receipts | A relay on an old disk would count receipts twice that the ledger's rows have too |
| **Put both counts in each record of the log** | 19 bytes more in each, and no write more |

Until the ledger answers, the statement then shows those bytes as carried, and as "Unknown whether saved".
