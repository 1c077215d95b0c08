# N222: The proxies never notice a device that has vanished

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A proxy served another device, which was cut off while a site streamed UDP to it. Four minutes later the client still paid 6.9 MB a minute. And 4,096 associations whose closes were lost kept the SOCKS proxy full for the 4 minutes watched.
- **Cause.** Nothing is sent on an idle connection, or on the one that holds an association open, and a flow's downloads count as activity.
- **Fix.** A connection from another address than the proxy's own gets TCP keepalive: a probe after every 15 s of silence, and an end at 150 s if nine go unanswered. It gets no user timeout, which would cut a reader that has only paused.
- **Tests.** `the_flow_of_a_device_whose_close_was_lost_ends` and `a_device_that_is_away_for_100_s_keeps_its_idle_connection`. In the first case, run again with the fix's first form, both streams had ended after 135 s. In the second, the proxy answered again within 65 s.
- **Cost.** A device that is away for over 2 minutes may lose its idle connections and its UDP flows. The flows of one that vanishes are paid for up to 150 s more. One that vanishes during a download keeps that socket until the system gives up.
- **Tries at breaking it.** The fix first sent three probes, 30 s apart, and a tester's device lost its connections by being away for 68 s. With nine, connections outlived 55 to 118 s away and UDP flows 68 s. Nine kinds of connection from vanished devices ended after 148 s.

## J81: paying until then

An association whose device has answered no keepalive and sent nothing for 31 s takes no more datagrams, and so pays for none, until the device is back. Ending its flows then would have changed their ports at the exit after a short absence.
`a_stream_to_a_device_that_has_vanished_is_not_paid_for_until_it_is_back` shows it. The first 31 s are still paid for, and a device that returns gets up to 256 kB of old datagrams for each flow.
Expected to fail: `a_stream_to_a_device_that_has_just_vanished_is_not_paid_for`. SOCKS5 acknowledges no datagram, so quicker probes could only shorten that time, and would keep a phone's radio awake.
