# draws 3: A client looks for a moved exit only after its session has timed out

**Fixed.**

- **Found by** seed 102 of the simulation, once other fixes had drawn it anew.
- **How it showed.** A two-hop user's only exit moved. She redialled its old address six times in a minute. By then the relays had lost the validators, and she got nothing for over 30 s.
- **Cause.** Only the end of a session made the client ask the directory. A failed redial did not.
- **Fix.** Both do.
- **Tests.** `under_random_faults_every_seed_keeps_every_property`: with only this change, that seed passes. Later changes draw it anew, so the case has no lasting test.
- **Cost.** At most one more free request to the directory every 10 s.
- **Rejected, and wrong guesses.** A directed test with a restarted exit passed without the fix, and was dropped.
