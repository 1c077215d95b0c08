# manual 3.5: A relay loses UDP for good, or gives up on STUN after a second

**Fixed.**

- **Found by** an outside reading of a test of hole punching, which had once got `Untested`.
- **How it showed.** A relay whose fixed port was taken for UDP ran without it until a restart, and answered no STUN. A relay behind NAT whose three requests were lost said for good that UDP might be blocked.
- **Cause.** The port was bound once, and other errors were dropped unseen. STUN waited 1 s in all, and the hourly retest reused the old verdict.
- **Fix.** The UDP service tries the port every second, and logs why it fails. A relay asks all its helpers at once, and goes on for 8 s while none has answered. `Untested` is tried again after 15 s, and then at doubling waits.
- **Tests.** `a_relay_takes_its_udp_port_once_that_is_free_and_a_hidden_one_tests_its_nat_again`, `a_hidden_relay_classifies_its_nat_though_its_first_requests_are_lost`. Both failed before.
- **Cost.** Where UDP is blocked, a relay is listed up to 7 s later, and tests itself 8 more times in its first hour.
- **What we guessed wrong.** We had blamed a port shared between tests, and gave each test a namespace. That hid the first cause and left the second.
- **What was not done.** A retest keeps its rendezvous even if another answers STUN, because invitations name it. A single call still waits 1 s before it guesses its port, since its rendezvous waits only 4 s for the whole step.
