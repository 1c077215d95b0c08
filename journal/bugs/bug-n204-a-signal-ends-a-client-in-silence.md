# N204: A signal ends a client without a word

**Fixed.**

- **Found by** a tester, whose paused client once exited with nothing in its log. It did not in 18 repeats.
- **How it showed.** Pause a client, and let the script that started it exit. The kernel sends SIGHUP and SIGCONT to an orphaned process group that has a stopped member, [as the lab once found](../checker.md#a-pause-that-was-not-one). The client stopped in good order and said nothing. Without the pause it went on.
  That fits the tester's case, but nothing was kept that could prove it.
- **Cause.** No stop on a signal was logged. The client's other ways out were read: an error is printed, and so is a panic.
- **Fix.** Every node logs the signal that stops it, as in `stopping: received SIGHUP`. SIGKILL, and signals that it does not catch, still show only in the exit status.
- **Tests.** `a_client_that_a_signal_stops_says_which`. In the case above, run again, the log named SIGHUP.
- **Cost.** None.
- **Tries at breaking it.** A tester saw the client name TERM, INT, HUP and a second signal, and checked no other node.
