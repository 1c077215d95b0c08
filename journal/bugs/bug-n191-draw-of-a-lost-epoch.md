# N191: Probers waited for a lost epoch's draw, and never disclosed its probes

**Fixed.**

- **Found by** a tester of the fix of [N173](bug-n173-relays-wait-for-a-lost-epoch.md).
- **How it showed.** Five probers were killed with an epoch's probes undisclosed, and a restart then lost that epoch's file. Though they were back within 4 epochs, each relay kept 6.5 MB of pay, with no users.
- **Cause.** Validators answered `CatchingUp` for a lost epoch's draw. A prober asks for it to make its ticket, and on that answer tried again in each epoch until it was too late.
- **Fix.** They answer `Pruned`, as for its rows. And in the last two epochs in which it may, a prober discloses without the ticket, whatever the answer.
- **Tests.** `the_draw_of_a_lost_epoch_is_said_to_be_pruned` and `a_prober_gets_its_probes_back_in_time_though_their_draw_never_comes`. In the first case, run again, both relays' accounts came to 0.
- **Cost.** With no ticket a routine pull does not go back, as in [N107](bug-n107-unstaked-prober-and-pruned-epoch.md). That now also holds if one question fails in those two epochs.
- **Tries at breaking it.** A tester lost a later epoch's file with a founder away. Probers still disclosed in time, and the relays kept 5 and 4 bytes.
