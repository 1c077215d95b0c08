# upgrade lead 3: root cannot read a key from a pipe

**Fixed.**

- **Found by** an outside test, by reading.
- **How it showed.** As root, `--key <(…)` said "No such file or directory". c20f3a7e read it.
- **Cause.** Root now follows each link itself, by its text. The kernel's link to an open pipe reads `pipe:[…]`, which is no path.
- **Fix.** The kernel follows such a link, if it is in `/proc`. Its owner is checked as any link's is.
- **Tests.** `a_secret_can_come_from_a_pipe`.
- **Cost.** None.

Lead 2 was that a sponsored relay's guarantee is skipped if it still has held pay when its stake returns. By reading, that is no bug. The guarantee pays the part of a debt that held pay does not cover, and the debt stays for as long as any pay is held. The rest is taken as that pay is released, as from any relay.

Lead 5 was a restored prober that once ended 1 MB below the others. In a second run all four were within 60 kB, so it was not reproduced.
