# traffic 6: With one hop, a change of network resets connections

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A connection was reset 0.2 s after the device lost its address, and its exit was blamed.
- **Cause.** With no route, the one redial failed at once. That counted as the failure of every way, while idle paths still looked well.
- **Fix.** A redial first waits for a route, for up to a dial's timeout. Being offline then looks like any other outage of the user's link.
- **Tests.** `a_device_between_two_networks_keeps_its_connections`.
- **Cost.** One lookup of a route for each redial.
- **Rejected, and wrong guesses.** Not counting such failures: the pool would then redial with no pause. Asking for two failures would delay every reset after an exit's restart.
