# J36: An overloaded or unmeasured relay loses the pay that its caps never cover

**Open.**

- **Found by** a reading of [the journal](../catch-up.md).
- **How it showed.** Overloaded relays scored 0.2 to 1.7 Mbps where they delivered 2. A relay whose score is withheld in a long epoch, while most others are scored, gets no cap for those hours. Either loses its held pay if it leaves before spare cap has covered it.
- **Cause.** Only a score makes cap, and a relay that has left gets none.
- **Fixes considered.** Paying by receipts, or never burning and paying on leaving, lets a relay sign its own pay past any cap. A cap from the last score pays a relay that has gone dark. Handing a long epoch's hours on whenever anyone was withheld delays every relay's backlog by an epoch, and one dead bond always triggers it. Giving the hours to the relay's own next score is safe, but pays beyond the published rows, so rows and auditors would need a new field. That is left to try. None was built, and the low scores under overload were not measured again.
- **Tests.** Expected to fail: `a_relay_that_probers_missed_in_an_outage_is_paid_for_those_hours_though_it_soon_leaves`.
