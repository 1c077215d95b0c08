# N201: A gift that arrives as the disk fills is reported as a failure

**Fixed.**

- **Found by** a test of the save that [N195](bug-n195-join-under-a-named-file.md) added.
- **How it showed.** The wallet's file became unwritable just after a gift's transfer had been saved. The credit arrived, and the page said "That did not work".
- **Cause.** The error of the save after the transfer took the place of its outcome.
- **Fix.** The outcome is given. The transfer is on disk by then, so the next run learns it again. A disk that is full before that still fails the request, and nothing is sent until there is room.
- **Tests.** `a_gift_is_said_to_have_arrived_if_it_has_whenever_the_disk_fills`. With real programs the page said "Done" in that case, and a gift that was pasted on a full disk arrived once there was room.
- **Cost.** None.
- **Tries at breaking it.** A tester's gift arrived once the disk had room. See also [N208](bug-n208-invitation-not-saved.md).
