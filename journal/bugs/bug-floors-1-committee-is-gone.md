# floors 1: the engine panics with "floor finalization epoch unavailable"

**Fixed.**

- **Found by** a run of the lab, once, on a slow validator after a restart. A review found the cause by reading.
- **Cause.** After a jump to a snapshot, the engine checks a finalization and queues it as the marshal's floor. The marshal looks that term's committee up again when it gets to it, and panics if there is none. We knew only the current term and the one before, so a second jump meanwhile was fatal.
- **Fix.** The committee of each floor that was taken is kept for the rest of the run.
- **Tests.** `a_validator_with_a_slow_disk_may_jump_again_while_its_floor_still_waits`.
- **Cost.** One list of members for each jump.
