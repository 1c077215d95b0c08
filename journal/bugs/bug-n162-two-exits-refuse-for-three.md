# N162: A site is unreachable if two exits of three refuse it

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** Two exits privately denied a host, and the third allowed it. In 2 networks of 8, all 100 tries failed.
- **Cause.** A connection stopped at its second refusal, and the next began with the same two paths.
- **Fix.** That rule is gone. What an exit forbids, or cannot reach, is tried once on each open path.
- **Tests.** `a_destination_is_reached_by_whichever_one_open_path_can`.
- **Cost.** A dead destination is shown to the exit of every open path, three by default, where two saw it.
- **Tries at breaking it.** A tester had no failure in 8 networks, nor with one willing exit of 3, 5 or 8, by any proxy.
