# N222: The proxies never notice a device that has vanished

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A proxy served another device, which was cut off while a site streamed UDP to it. Four minutes later the client still paid 6.9 MB a minute. And 4,096 associations whose closes were lost kept the SOCKS proxy full for the 4 minutes watched.
- **Cause.** Nothing is sent on an idle connection, or on the one that holds an association open, and a flow's downloads count as activity.
- **Fix.** A connection from another address than the proxy's own gets TCP keepalive: a probe every 30 s, for 2 minutes. It gets no user timeout, which would cut a reader that has only paused.
- **Tests.** `the_flow_of_a_device_whose_close_was_lost_ends`. In the first case, run again, both streams had ended after 135 s. In the second, the proxy answered again within 65 s.
- **Cost.** A device that sleeps for 2 minutes loses its idle connections, and one that vanishes pays for its flows that long. One that vanishes during a download keeps that socket until the system gives up.
- **Tries at breaking it.** None yet.
