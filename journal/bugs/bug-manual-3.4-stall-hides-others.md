# manual 3.4: S5's expected stall could hide other violations

**Fixed.**

- **Found by** an outside reading of the tests' history.
- **Cause.** The test passed if any draw's first violation was a stall, whatever else went wrong.
- **Fix.** Every violation but a stall fails `directed_a_crawling_and_lossy_first_hop_causes_only_bounded_stalls`, which takes 24 draws.
- **What failed.** The first guard allowed only stalls. It passed, and then found [draws 2](bug-draws-2-cut-behind-a-crawl.md). It allowed that cut too until the cut was fixed; 48 draws then had none.
  For a while one test did both jobs, so its expected failure took 24 draws, not 8. That made the failure easier to meet, as a second reading pointed out.
