# traffic 11: A dial from a listening port goes round the TUN

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A peer-to-peer program's old and new connections showed the user's address.
- **Cause.** The filter accepted any packet from such a port.
- **Fix.** It refuses a bare SYN, and the older connections that were dialled. Those are told by the socket's counters, since only the dialling side counts its SYN as acknowledged.
- **Tests.** `a_listening_port_answers_logins_and_dials_nobody_round_the_tun`.
- **Cost.** It needs `ss`. An accepted connection on a port over 1023 is reset if failed sends have spoilt its counters.
