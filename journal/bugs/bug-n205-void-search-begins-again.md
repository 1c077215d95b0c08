# N205: The search of void generations begins again after each kill or outage

**Fixed.**

- **Found by** a reader of [N169](bug-n169-restore-on-an-old-network.md)'s fix, which left it.
- **How it showed.** In a test with `redeem_generations = 2` and a network 16 generations old, a restore that was cut off after every 40 requests did not finish in 8 runs.
- **Cause.** Only the scan for notes recorded its progress.
- **Fix.** A void sequence that has been followed to its end is recorded too. A scan is no longer recorded if its generation became void meanwhile, and one that found notes does not stand for the later search.
  Each batch of notes that has been checked is also saved.
- **Tests.** `a_search_of_void_generations_that_is_cut_off_and_killed_again_and_again_finishes`. No test has the saved batches, and it was not run with each node as a process.
- **Cost.** None. The file's format is the same. What the record holds, and the markers, are still asked about again in each run.
- **Tries at breaking it.** Of a tester's 22 restores that finished, 20 were right, 12 of them after 3 to 42 cuts. Two, which were cut for 30 s where notes live for 20 to 30 s, lost 195 and 324 MiB. That fits [N168](bug-n168-notes-are-kept-for-ever.md)'s loss under a limit, but was not compared with the program from before this fix. In one other run, 7 restores of 8 had not finished in 200 s at a load of 140, which did not recur.
