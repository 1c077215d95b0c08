# A test read a client's paths before its status showed them

**Fixed,** in the test.

- **Found by** CI, once: `a_network_of_one_exit_and_one_relay_behind_it_carries_nothing_and_the_client_says_why` found no path after a fetch had succeeded.
- **Cause,** by reading. A first fetch is sent behind the channel's proof. The status lists a path once the supervisor's task has seen it funded, and on a busy machine a fetch of 1 kB can end first. Other tests wait for their paths before they fetch.
- **Fix.** This one waits for the path to be shown, and then asserts the same exit as before.
