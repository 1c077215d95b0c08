# N222: The proxies never notice a device that has vanished

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A proxy served another device, which was cut off while a site streamed UDP to it. Four minutes later the client still paid 6.9 MB a minute. And 4,096 associations whose closes were lost kept the SOCKS proxy full for the 4 minutes watched.
- **Cause.** Nothing is sent on an idle connection, or on the one that holds an association open, and a flow's downloads count as activity.
- **Fix.** A connection from another address than the proxy's own gets TCP keepalive: probes after 30, 60 and 90 s of silence, and an end at 120 s. It gets no user timeout, which would cut a reader that has only paused.
- **Tests.** `the_flow_of_a_device_whose_close_was_lost_ends`. In the first case, run again, both streams had ended after 135 s. In the second, the proxy answered again within 65 s.
- **Cost.** A device that misses all three probes loses its idle connections and its UDP flows, which can take an absence of just over 60 s. The flows of one that vanishes are paid for up to 2 minutes more. One that vanishes during a download keeps that socket until the system gives up.
- **Tries at breaking it.** A tester's device was away for 68 s and lost its connections, and a flow that had worked again for 27 s. It kept them before the fix, and after 55 s away. More probes would mend that, and were not tried.
