# S6: Probes, and users who are taken for probes, starve everyone else

**Fixed.**

- **How it showed.** `Stall` in seed 4445, and in 7 of 16 draws of `--world pull`, which has no fault at all: an honest pull of a 1.5 Mbps link with a short queue.
- **Cause.** The winning burst was never paced. It drove loss to 40%, and the others' twentieth was lost in the modem. A two-hop user's stream to its exit never closes, so one early pause made it a burst for 60 s.
- **Fix.** A burst that overruns the link is paced for the next 5 s. That takes over 15% loss in common and over 4% on the busiest connection, so users cannot stage it.
  A burst also ends once it has uploaded 8 KiB, or in 16 quanta. A limit of 1 KiB would have ended real probes, which fetch a byte twice a second while they wait.
  Counting quanta alone left light users bursting for a minute, which kept [S5's](bug-s5-shrinking-link.md) hold on sockets off.
  Holding a burst to no less than 7/8 of the capacity failed 2 draws of 8, since its socket never emptied. So that floor holds only while the burst itself loses little.
- **Tests.** `directed_a_long_pull_stalls_no_user`, `bursts_are_held_only_if_the_busiest_connection_shares_in_the_loss`, `a_second_hops_session_that_once_paused_is_not_taken_for_a_probe_for_long`,
  and the control `users_who_stage_loss_do_not_get_a_probe_held`. In 12 draws of `pull` the longest stall is 6 to 13 s, where none was under 23.
- **Cost.** That 1.5 Mbps link scores 1.20 where it scored 1.32 by starving its users. Busy kernel links of 5, 20 and 50 Mbps score as before, 0.95 of what they carry.
  A prober whose own path loses over 4% can be held by loss that users stage. A probe that goes through a first hop loses its burst at that hop after 16 receipts.
- **Tries at breaking it.** A reviewer ran 8 draws of `pull` twice, with other changes to the scheduler that drew them anew. The longest stalls were 6 to 10 s, and the scores 1.18 to 1.23.
  Holding sockets during bursts changed no stall in 16 draws of `crowded-hop`, so no false burst keeps that hold off. No hostile prober was tried, and no pull of a kernel link.
