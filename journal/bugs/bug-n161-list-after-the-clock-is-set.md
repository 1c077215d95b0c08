# N161: `send-list` pays again after the machine's clock is set

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A list was sent with the clock two days slow, and again once it was right. It paid twice.
- **Cause.** Payments were dated, and aged, by the machine's clock alone.
- **Fix.** A payment is dated by the later of that and the ledger's time, and aged by the earlier.
- **Tests.** `a_list_is_refused_though_it_was_first_sent_while_*` and `a_list_is_refused_though_the_machines_clock_has_jumped_days_ahead`. Their file's ledger now begins at the present time, and not in 1970.
- **Cost.** One more reading before a list. With a wrong clock, a line is refused for longer than a day, unless `--again` is given.
- **Tries at breaking it.** A tester's first case and six more pairs of clocks each paid once.
