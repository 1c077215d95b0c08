# links 5: The library's `stop` does not free its folder while another call waits

**Fixed.**

- **Found by** an outside test.
- **How it showed.** In a halt, one thread waited in `redeem`. `stop` returned, and for 20 s a new client on that folder was refused.
- **Cause.** Each call held a share of the client, which has the folder's lock, and `stop` neither ended nor awaited it.
- **Fix.** Calls borrow the client under its lock. `stop` cancels those that wait, and then takes the lock. They end with `Unreachable`, which already means "may take effect, and is safe to repeat".
- **Also.** `stop` left the last TUN's resolver in place, so the next client looked its mirrors up on a network that the device may have left. It is now removed.
- **Tests.** `a_stop_frees_the_folder_though_another_call_is_waiting`, `after_a_stop_the_system_looks_names_up_and_not_the_last_tuns_resolver`.
- **Cost.** A call that would have been answered during the stop must be repeated.
- **Rejected.** Only waiting for the calls, which would hold `stop` up for as long.
