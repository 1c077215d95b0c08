# N120: A one-hop user gets nothing for a minute when a fast, crowded relay falls to a crawl

**Fixed,** by the new session, by [closing jammed lanes](../multipath.md#crowds-on-a-fallen-link), by [making room for TCP](../tcp-beside-udp.md), which was the cause in seed 7303, and with [N250](bug-n250-short-chunks-starve-downloads.md). In 23 runs on real programs since, a funded one-hop user's longest silence was 28 s, against a bound of 30. The rest of this page is about the old session.

When a crowded relay suddenly falls from 30 Mbps to a few hundred kbps, a one-hop user who was downloading fast can still get nothing for about a minute, though about a tenth as often as before, and new connections often wait over 30 s. A session can also stay at that crawl for a minute after the link is mended.

- **Found by** the check of the promises, seed 29201, in its trial `congested`.
- **How it showed.** A funded one-hop user got no byte for 68 s, from 8 s after the link shrank until under a second after it was mended. It had been in the middle of a download. Its other relays were blocked.
  Its session was never logged as broken, and its small requests kept reaching their sites within 2 s, so only the way down was stuck. It signed for 33 kB in those 75 s, and the other one-hop users whom the relay served for 60 to 86 kB each.
  The link was full: it passed 2.7 MB, of which about a fifth was signed for, and its queue dropped 1585 packets of 10156.
- **Cause.** Only whole frames can be used, and those written while the link was fast held up to 23 kB. Each user was then left about 1 kB/s. In the simulation the frames' size alone decides it: the longest stalls of 12 draws were 23 to 48 s at 8 frames a second, 11 to 23 s at 32, and 7 to 15 s at 64.
  Once an application gives up, what was on its way stands before every answer, as in [N4](bug-n4-cancelled-queue.md).
- **Fix.** A frame held 1/8 s of its session's traffic. That is now divided by the number of busy sockets on the link, up to 8.
- **Tests.** `directed_an_exit_that_falls_to_a_crawl_stalls_no_user`, of whose 8 draws 6 stalled. The longest stalls of 16 draws are now 9 to 16 s.
  Expected to fail: `directed_cancelled_downloads_at_an_exit_that_falls_to_a_crawl_stall_no_user`, of whose 8 draws 7 stalled then, for up to 65 s. Users who also have a download that they do not cancel were served in 56 draws of 56.
- **Cost.** A relay with 8 or more busy users writes up to 64 frames a second to each. Its CPU was not measured. A frame's 43 bytes are up to 2% of it, which a first hop is paid for.
- **Tries at breaking it.** A tester's ten users, with no cancelling, waited at most 10 s, against 30 before.
  The check of the promises, seed 33101, then stalled a one-hop user for 37 s, at 400 kbps and 5% loss. Her first 15 s came before any application gave up. From 6 s in she had a second funded path, as slow, and four new connections still went to the first and timed out. Why they did is not known.
- **An attempt that was not kept.** Two rules had a new connection avoid a path if there was another: one if a pong was 15 s overdue, and one if a connection had waited 4 s for its first answer with no payload on that path.
  They were simulated with 11 users of two exits that both crawl, the second blocked until 5 s after the fall: at two speeds, with and without cancelling, and with one site or several. No draw of 144 stalled for over 16 s, even with neither rule.
  Neither changed the mean of the longest stalls by over 0.3 s. Both move a site from its exit, and nothing showed that they help, so they were left out. The next step is to trace that choice on real programs.
- **What the last check showed.** [Five seeds](../promise-check.md#five-seeds-at-629298a7) had eight such stalls, of 31 to 67 s. Most began before the user had cancelled anything, which the expected failure does not show.
  By reading, three rules keep her off an idle path. A site stays on its exit (`Pool::should_stay`). Only a connection that has said nothing, or a TLS hello, is tried elsewhere (`Dialer::attempt`), and the check's are plain. And an overloaded path counts as failing only once in 8 timeouts. Changing those has not been tried.
  In runs of that trial alone, 7947c83 stalled in 2 of 9 and 629298a7 in 3 of 5. In one of those runs (seed 33205) a user was served only 88 s after all had healed, which was not traced.
- **Second cause,** traced with `ss -ti` on real programs. When the link fell, the stalled sessions already had 30 to 200 kB in their sockets. Each was then held to an equal share, and got about 1.2 kB/s, like users with nothing queued.
  Their frames still held 16 kB or more, since hardly any socket is busy while a link is fast. Each resumption cost a handshake, and began its record again. So applications gave up before a frame was whole, and the rest was then useless.
  Users with only one relay stalled most, so the choice of a path is not the cause.
- **Second fix.** Frames are sized by the number of paying sessions, busy or not. A held socket has one share for each 8 KiB that its session has not acknowledged, up to 6, out of the same total. A replay gets up to 6 quanta in a turn.
  It was measured with the check's 12 users and its trial `congested`, on two relays at 300 to 600 kbps with up to 15% loss. Six users could reach only one relay, which makes stalls far more common. The machine was heavily loaded.

  | Change | Runs | Users with no byte for over 30 s | For each run |
  | --- | ---: | ---: | ---: |
  | None | 19 | 41 | 2.2 |
  | Sockets' shares alone, on top of the old total | 16 | 20 | 1.3 |
  | That, and replays' quanta | 12 | 7 | 0.6 |
  | Frames alone | 24 | 10 | 0.4 |
  | All three, on top of the old total | 23 | 1 | 0.04 |
  | **All three, out of the same total** | 31 | 6 | 0.2 |

  Side by side, frames alone had 8 in 16 runs and the fix had 3, which is weak evidence for the shares.
  Shares on top of the old total were not kept. When a whole crowd was behind they overran the link, and 3 of 8 draws of `crawling-exit` and 2 of 8 of `slowed-hop` stalled.
- **Its tests.** `frames_are_sized_for_the_whole_crowd_before_its_sockets_are_busy`, `a_held_socket_gets_more_of_the_link_while_its_session_is_behind`, `sessions_that_are_behind_do_not_raise_what_held_sockets_send_in_all` and `a_replay_gets_several_shares_of_a_crawling_link_and_the_limit_holds`.
  The expected failure now stalls in 13 draws of 16, against 16.
- **Its cost.** The first fix's cost now falls on any relay with 8 sessions, even idle ones. With 8 users at 400 Mbps in all, on a quiet machine and in turns, the relay's CPU for 1.6 GB was 4.3, 4.8 and 4.7 s before, and 4.2, 5.3 and 5.3 s after, at the same speed. While one session catches up, others may have only 1 kB/s. In `crowded-hop` the mean of the longest stalls rose from 14 to 17 s.
- **Run again.** The trial alone, on seeds 33201 to 33205, stalled no one-hop user. Two seeds failed for a two-hop user, with 36 and 30 s, about 45 s after the fall ([S5](bug-s5-shrinking-link.md) or [N4](bug-n4-cancelled-queue.md), not traced).
  At 629298a7 the same seeds also failed twice: 69 s for a one-hop user, and 37 s for a two-hop user. Five runs are too few to say whether two-hop users fare worse.
- **What is left.** Queued bytes still stand before every answer. In a run above, on average about 5 users of 12 went over 30 s with no small request answered, against about 6 before. Skipping them needs what N4 describes.
- **A tester's tries at the second fix.** Old and new relays ran side by side, each with 4 two-hop and 6 one-hop users, through three falls to 300 to 600 kbps. Users who had no byte for over 30 s went from 15 of 24 to none with two hops, and from 15 of 36 to none with one.
  A client whose acknowledgements were delayed, or whose connection was reset every 3 s, got at most 1.6 times the others' bytes. Scores beside 16 idle sessions were unchanged, the check of shaped links passed in a run of 4 epochs, and nothing leaked.
  It has costs. On a full link of 400 kbps applications got 12 to 30% fewer bytes, though several times more small requests were answered. At 160 kB/s a first hop's overhead rose from 2.0 to 3.6%, which its user pays. Two-hop users' small requests still mostly went unanswered.
  One client that could reach only one relay of six stayed unconnected for 90 s, which was not traced or repeated.
- **The check of the promises** then ran [eight seeds](../promise-check.md#three-seeds-at-5bb23095), in which no funded user stalled for over 25 s. But two sessions stayed at 1 to 2 kB/s for 33 and 53 s after their links were mended, as some may have before this fix. That was not traced, and has no test.

## J75 and J76, on the new session

Neither showed again. 32 draws of `slowed-exit` had no violation, and their longest stall was 21 s. `a_download_is_fast_again_soon_after_its_link_has_crawled_for_a_minute` passed with no change, on one hop and on two.
Nor did the pauses of 5 s, at 40 moments of each fault: `transfers_both_ways_pause_only_briefly_whenever_udp_is_cut` (1.1 s at most), and `transfers_pause_only_briefly_when_a_first_hop_dies_just_after_udp_was_policed`, where a second hop is already in use.
`a_client_that_can_reach_one_relay_of_six_is_soon_served` passed too. All of these use simulated links, so a cause in the kernel's TCP would not show, and the first sightings stay unexplained.
