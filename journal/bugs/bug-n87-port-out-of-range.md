# N87: The HTTP proxy sends a request for a port out of range to port 80

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** `GET http://host:80800/` brought the answer of port 80.
- **Cause.** A port that could not be parsed counted as none.
- **Fix.** Such a request is answered with 400.
- **Tests.** `a_port_out_of_range_is_not_taken_for_port_80`. The first case, run again, gets 400.
- **Cost.** None.
- **Tries at breaking it.** A tester tried 19 forms of authority, plain and with `CONNECT`. No bad port reached port 80.
