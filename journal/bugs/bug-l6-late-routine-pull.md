# L6: A routine pull that is disclosed late is not refunded

**Fixed.**

- **How it showed.** A prober that was killed or cut off after a routine pull got back only a short probe's worth, and the relay kept the rest (also R10).
- **Cause.** The ticket that proves a routine pull could be shown only in its own epoch.
- **Fix.** `Reports` may name any of the last 12 settled epochs, with that epoch's ticket. The prober discloses what is left of each earlier epoch in that epoch's name, and fetches its draw to make the ticket.
- **Tests.** `a_routine_pull_that_is_named_late_goes_back_as_one_named_in_time_does`, `a_routine_pull_that_is_named_an_epoch_late_earns_its_relay_nothing`, `a_late_disclosure_with_another_epochs_ticket_is_refused`. The first two were changed to show the ticket, without which nothing tells a routine pull from a prober's own traffic. Their assertions are the same.
- **Cost.** A rule of the protocol changed, and no encoding. After a restart a prober fetches up to 12 old draws. The ledger's memory is under [K1](bug-k1-probe-money.md).
- **Tries at breaking it.** Read only: a ticket is checked against its own epoch's draw, and adds only that epoch's pull. The two changed tests are as strict as before.
