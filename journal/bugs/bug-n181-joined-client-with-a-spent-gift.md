# N181: A client that joined in a halt never starts again, if its gift is then taken

**Fixed.**

- **Found by** a tester of the fix for [N99](bug-n99-invitation-forgotten-in-a-halt.md).
- **How it showed.** A newcomer was started twice in a halt, and the giver then took the gift back. Every later start ended with `spent gift`, so there was no page to paste another into.
- **Cause.** The second start stops waiting for the gift, and counts as a join. After a join no other invitation is asked for, but an empty gift still stopped a client with no credit.
- **Fix.** A client that has joined starts whatever became of its invitation's gift. One that has not joined also asks for another invitation if its gift is [not confirmed](bug-n170-gift-just-before-a-kill.md).
- **Tests.** `a_client_that_joined_in_a_halt_and_whose_gift_was_then_taken_*`. In the tester's case all 6 later starts stayed up. No test has the gift that is not confirmed.
- **Cost.** A client that has joined, and is given a spent invitation, warns where it failed.
- **Tries at breaking it.** For a tester, a spent invitation stopped a newcomer, and only warned a client that had joined.
