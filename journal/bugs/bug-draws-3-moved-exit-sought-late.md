# draws 3: A client looks for a moved exit only after its session has timed out

**Fixed.**

- **Found by** seed 102 of the simulation, once other fixes had drawn it anew.
- **How it showed.** A two-hop user's only exit moved. She redialled its old address six times in a minute. By then the relays had lost the validators, and she got nothing for over 30 s.
- **Cause.** Only the end of a session made the client ask the directory. Her first redial had failed 7 s before the validators went.
- **Fix.** A failed redial asks too.
- **Tests.** `with_an_empty_wallet_a_moved_exit_is_looked_up_at_the_first_redial_that_fails`, in which the ledger goes 1 s after that redial. Without the fix it fails only in some draws, since another lookup often comes first.
- **Wrong guesses.** Tests that left the ledger up for 20 to 35 s all passed without the fix. In so small a world, something else asks the directory within about 10 s.
- **Cost.** At most one more free request to the directory every 10 s.

## A false alarm on the same seed

A later draw of seed 102 reported the same user as stalled. Her exit had moved, and the directory had been within reach for too short a time, which the checker excuses. But it took any receipt that she *signed* over 30 s after the move as proof that she had found the exit again. She had signed one for a cancelled download, on a session that had not yet timed out, and it never arrived.
The checker now goes by when the relay last *took* a receipt. Our first guess was that a crawling session never asks the directory. Making it ask changed no packet of the run, and was dropped.
