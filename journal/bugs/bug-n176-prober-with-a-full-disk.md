# N176: A prober with a full disk stays up

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** A minute after its disk had filled, a prober was still running, with `/health` at 503, and had measured nothing for six epochs. A node is to stop with status 1 when a write fails.
- **Cause.** Its wallet tries a failed save again, and nothing else heard of the failure.
- **Fix.** At the first save that the disk fails, the prober discloses its probes and stops with the error. Having too many open files does not count.
- **Tests.** `a_prober_that_cannot_write_stops_with_the_reason_and_comes_back_right`. On a disk that was really full it stopped within a second, at each of two starts, and measured again once there was room.
- **Cost.** It used to go on by itself once there was room. Now it must be started again, as its systemd unit does.
- **Tries at breaking it.** On reading: a client has the same wallet, and goes on with its open channels when a save fails. That was not changed.
  A tester's three probers with full disks exited with status 1, one of them with the quorum paused, and relays kept no pay for their probes.
