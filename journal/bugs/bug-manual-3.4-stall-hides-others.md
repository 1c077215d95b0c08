# manual 3.4: S5's expected stall could hide other violations

**Partly fixed.**

- **Found by** an outside reading of the tests' history.
- **Cause.** The test passed if any draw's first violation was a stall, whatever else went wrong.
- **Fix.** Wrong bytes, wrong pay and every other violation now fail it, but for a connection that a timeout cuts.
- **What failed.** The first guard allowed only stalls. It passed, and then found [draws 2](bug-draws-2-cut-behind-a-crawl.md), which is open. That exception must go when it is fixed.
