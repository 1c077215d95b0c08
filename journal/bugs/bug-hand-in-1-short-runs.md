# hand-in 1: a wallet that runs only briefly hands in nothing

**Open.** It is what [handing in](../handing-in.md) leaves of J34.

- **Found by** an outside test of that fix.
- **How it showed.** A relay carried 8 MB while cut off, and lost its disk. Its user then ran her client five times, for 1.2 epochs each. The ledger had 1,000,012 of 9,000,024 bytes.
- **Cause.** When a total was last signed is kept only in memory, so each start begins the wait again. A run must last 13 to 30 minutes.
- **The fix to try.** Count a total that was read from the disk, and has not changed, as quiet already.
- **Tests.** None yet.
