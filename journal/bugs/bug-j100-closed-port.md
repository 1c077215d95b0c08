# J100: A relay does not notice that a firewall has closed its port

**Fixed.**

- **Found by** a reading of [the journal](../port-mapping.md).
- **How it showed.** It went on announcing a port that nobody could reach, and earned nothing until it was restarted.
- **Cause.** A port on its own address was tested only at the start.
- **Fix.** When its score is withheld because probers could not connect, it tests every way again, and punches holes or says that nobody can connect.
- **Not chosen.** A test every 10 minutes would let lying helpers talk a working relay out of its port at any time.
- **Tests.** `a_relay_whose_port_is_closed_punches_holes_once_a_committee_has_missed_it`.
- **Cost.** It takes one withheld score to notice.
