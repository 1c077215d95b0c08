# device 2, 8: A UDP stream is paid for after its socket or address has gone

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Under the TUN, after a change of address, a program that took 60 kB had 7.3 MB signed for 40 s later. Through SOCKS5, after one socket closed, it was 51 MB for 481 kB. Neither stopped.
- **Cause.** Downloads counted as activity, and only an ICMP error through the TUN ended a flow. A lost address sends none, and the proxy never saw one.
- **Fix.** `Recipient` decides for the proxy, the TUN and bypassed flows. While answers come, it tries every 20 ms to bind the application's address. If the port was in use and is now free, or the address has gone, the flow ends. A socket that it cannot see keeps its flow only by sending.
- **Tests.** `a_stream_ends_with_its_socket_though_the_association_stays_open`, `a_flow_through_the_tun_ends_with_its_sockets_address`, `a_stream_to_a_silent_socket_on_this_machine_lasts_until_it_closes`, `a_stream_to_another_device_ends_two_minutes_after_it_last_sent`.
- **Cost.** A program on another device or in a container must send once in 2 minutes, as behind many NATs. If it goes with no ICMP error, or a local one [closes at once](bug-datagrams-5-socket-closed-early.md), up to 2 minutes are still paid for. Windows is untested, and may hide a socket that is bound to all addresses.
- **Rejected, and wrong guesses.** Counting only uploads for everyone. That cuts a player that only listens, and pays for 2 minutes after every close.
