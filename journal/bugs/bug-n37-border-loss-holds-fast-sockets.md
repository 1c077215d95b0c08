# N37: Sudden loss at a border holds fast sockets to a crawl

**Fixed.**

- **Found by** a reviewer.
- **How it showed.** In a model of the estimator: 30% loss on all users' paths held connections of 40 kB/s to a few kB/s for about 7 s. It has not been seen on a real link.
- **Cause.** [S5's](bug-s5-shrinking-link.md) cut of shares. Held sockets delivered less, `capacity` followed them down, and so did their shares. `socket_rate` also compared a share with its ceiling only after the cut.
- **Fix.** It compares before the cut. That alone only puts the fall off, so the estimator also remembers what was delivered when the hold was not the limit. Neither the shares nor `capacity` are cut to under 0.4 of that.
  A link that has really shrunk delivers far less than the shares allow, and so lowers that figure at once.
- **Tests.** `sudden_loss_at_a_border_does_not_hold_fast_sockets_to_a_crawl`, and `loss_at_a_border_leaves_sockets_of_any_speed_a_fifth_of_it`.
  With this fix and [N36's](bug-n36-silent-beside-busy-streams.md), S5's three directed worlds passed 8 draws each, and its case on a kernel link 2 runs of 2.
- **Cost.** Sockets are held a period or two later when a link shrinks. Loss at a border can still slow them for about 7 s, to no less than a fifth in that model.
- **Tries at breaking it.** A tester ran ten users under 30% loss, twice. Their mean fell to 11 to 12 kB/s, against 0.3 to 1.2 before the fix, and a link that shrank to 300 kbps was no worse.
