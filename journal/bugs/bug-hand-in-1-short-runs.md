# hand-in 1: a wallet that runs only briefly hands in nothing

**Fixed.** It was what [handing in](../handing-in.md) left of J34.

- **Found by** an outside test of that fix.
- **How it showed.** A relay carried 8 MB while cut off, and lost its disk. Its user then ran her client five times, for 1.2 epochs each. The ledger had 1,000,012 of 9,000,024 bytes.
- **Cause.** When a total was last signed was kept only in memory, so each start began the wait again. A run had to last 13 to 30 minutes.
- **Fix.** Each total's slot in `totals` has the epoch in which it was signed, in 4 of its checksum's 8 bytes. A slot of format 4 gets the epoch of the first look. The first look comes 5 s after a start, and not 150.
- **Not chosen.** To count any total from the disk as quiet. A client that restarted at once would then race its healthy relay, and show when it had last used the channel.
- **What is left.** The question still comes at a random moment within half an epoch. A run of one minute reaches it one time in five.
- **Checked** by a second outside test on the real programs: all 12 users ended fully saved, and none of 3 with 30d6a837.
- **Tests.** `a_wallet_that_only_runs_briefly_hands_in_though_it_uses_another_channel_in_each_run`, `a_total_of_format_4_is_read_and_keeps_the_date_of_the_first_look`.
