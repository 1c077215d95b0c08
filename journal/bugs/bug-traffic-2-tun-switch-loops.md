# traffic 2: The TUN switch loops the tunnel through itself

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A user who only typed signed for 61.6 MB.
- **Cause.** Only sockets opened after the switch had the mark, so older UDP lanes were routed into the TUN.
- **Fix.** A client that may mark its sockets does so from its start.
- **Tests.** `a_clients_sockets_are_exempt_before_its_tun_is_switched_on`.
- **Cost.** A root client's sockets have the mark even with the TUN off.
