# draws 3: A client looks for a moved exit only after its session has timed out

**Partly fixed.**

- **Found by** seed 102 of the simulation, once other fixes had drawn it anew.
- **How it showed.** A two-hop user's only exit moved. She redialled its old address six times in a minute. By then the relays had lost the validators, and she got nothing for over 30 s.
- **Cause.** Only the end of a session made the client ask the directory. Her first redial had failed 7 s before the validators went.
- **Fix.** A failed redial asks too.
- **Tests.** None shows the fix. That seed passes with it, but its course changed before the fault, so that proves nothing. A directed test with a restarted exit passed without the fix, and was dropped.
- **Cost.** At most one more free request to the directory every 10 s.
