# N90: A few paused downloads starve their path's other connections

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** With 10 downloads paused, another from the same site fell from 25 MB/s to 52 to 129 B/s, while two good paths were idle.
- **Cause.** Each stream may hold 7/8 of the free credit, so paused ones leave geometrically little. The relay took any receipt for the end of a shortage, so the trickle kept it from saying `CreditBlocked`.
- **Fix.** A stream with unread bytes, of which none were taken for 1 s, is paused. It is sent no more until some are taken, and what it holds counts towards a shortage. The client then adds a channel, which goes to the streams that are read, and puts new connections on other paths.
- **Tests.** `credit_that_paused_downloads_hold_is_declared_short_and_new_credit_is_not_for_them`. In the first case, run again, the other download kept 25 MB/s for 100 s.
  `bytes_that_no_application_takes_are_acknowledged_through_a_first_hop` relied on one unread stream being sent 300 kB. It now spreads 350 kB over 200 streams, still with no receipt.
- **Cost.** Paused downloads can cost up to 3 opening fees on a path, and move a site to another exit. Until 1/16 of the first window is all that is free, they still slow the others.
- **Tries at breaking it.** With 100 downloads paused, an echo took 0.25 s, and all of them went on afterwards.
  With 30 downloads paused, a tester's other download ran at 16.6 MB/s, against 7 kB/s before; with 100, at 345 kB/s. All 120 arrived whole. That tester found that `bytes_that_no_application_takes_are_acknowledged_through_a_first_hop` passes without those acknowledgements, with its old workload and its new. Keepalives carried them within its minute, so it now also allows no pause of 8 s.
