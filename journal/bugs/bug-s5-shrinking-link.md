# S5: When a crowded link shrinks, users get nothing for up to 75 s

**Partly fixed.** With 20 two-hop users on 250 kbps and 15% loss, about 4 draws in 10 still have a user who waits over 30 s.
Expected to fail: `directed_cancelled_downloads_behind_a_crawling_and_lossy_first_hop_stall_no_user`. [The last section](#a-client-that-notices-the-fall-itself) has the newest work, and [multipath](../multipath.md#crowds-on-a-fallen-link) what came before it. The first part of this page is about the old session.

When a first hop with 14 busy two-hop users falls to 300 kbps, one of them can still wait over 30 s [after cancelling a download](bug-n4-cancelled-queue.md), and rarely without.

- **How it showed.** Seeds 3525, 9088 and 700242, three directed worlds, and the outside check: 11 users of a kernel link that falls to 300 kbps, where the queue dropped half of all packets for 75 s. Also K7 and P7.
- **Cause.** The scheduler paced only new payload, and much else reached the link. `ss -ti` on the real link showed the first three:
  1. Each socket held 65 kB unsent, half a minute of its share, under a limit of 3 kB. Linux looks at `TCP_NOTSENT_LOWAT` only when it begins a buffer, and joins writes up to 64 KiB.
  2. Packets that the machine's own queue refused were not retransmissions, so the estimator saw 3% loss where there was 60%.
  3. Each resumption wrote its replay straight to a new socket. The loss silenced other sessions, which resumed in turn.
  4. BBR resent what sockets held at its old rate. Frames of tens of kB took many seconds to arrive whole. Clients redialled exits through the same crawling first hop.
- **Fix.** Writes are kept apart (`MSG_EOR`) under a low limit, which starts at 8 KiB. Loss counts what is neither delivered nor in flight. A replay waits for the scheduler. Downloads have dynamic frames, as uploads had.
  After 15% loss, sockets are held to equal shares. Loss that outlasts that becomes the baseline, so a lossy border cannot lock the hold in. An exit behind a troubled first hop is redialled that way only after 10 s of silence.
  Each period of such loss also cuts the shares by the part that was lost, to no less than a quarter or 2 kB/s.
  The hold alone had failed on the real link. On the real link the rest was enough without it, and in the simulation it was not. A deeper cut of the pace added nothing.
- **Tests.** The two `directed_…_loses_most_of_its_link_…`, `small_writes_do_not_slip_past_a_low_limit_on_unsent_bytes`, `segments_that_the_machines_own_queue_refused_count_as_lost`, `a_replay_begins_with_a_short_record_…`,
  `a_download_begins_with_small_frames`, two on held sockets in `estimator.rs`, and `an_exit_is_redialled_through_an_overloaded_first_hop_only_after_a_long_silence`. The outside check passed 7 runs of 7, with silences of at most 24 s and about an eighth of packets dropped.
  The three seeds passed with that much, and `crowded-hop` went from 14 failures in 16 draws to about 1 in 16. `held_sockets_stop_overrunning_a_link_whose_capacity_reads_high` is for the cut.
- **Cost.** Downloads' frames are at most 64 KiB, where they were 127, and start at 2 KiB. A replay is as slow as payload. A dead connection to an exit behind an overloaded hop is mended after 10 s, not 1. Only Linux's TCP sockets can be held; QUIC's are not. The cut of shares leaves about a tenth of the shrunken kernel link unused (2.44 MB carried, against 2.73).
- **Tries at breaking it.** A reviewer broke it twice, and wrote the cut of shares, in which another found [N37](bug-n37-border-loss-holds-fast-sockets.md).
  1. In a traced draw, `capacity` stayed at up to 3 times the link for 10 s and loss at 35%, so the first hop's socket to the exit backed off 6 times. Holding sockets during bursts changed nothing.
     The longest stalls of `crowded-hop` were 16 to 32 s in 16 draws. With the cut they are 13 to 22 s in 32, and those of `slowed-hop` 14 to 21 s in 32.
     Without its floor of 2 kB/s the cut pinned a kernel link's sockets at 1 kB/s: it carried 30% less, and 1 run of 6 stalled for 35 s. With it the outside check passed 4 runs of 4, with silences of at most 11 s.
     The simulated TCP counts bytes beyond a hole only once it is filled, unlike the program on Linux, so it overstates this cause. Correcting that alone left a stall of 31 s in `slowed-hop`, and it is unchanged.
  2. The smaller frames took a first hop's pay for 5 MB past 1% over the payload, in 4 runs of 8. Quanta now grow to 32 KiB as soon as a link with room takes them, and it is about 0.7%.
  3. The check of the promises later stalled a one-hop user for 68 s on such a link with 15% loss, before any download was cancelled. That is [N120](bug-n120-crawling-exit.md).
  4. One of 16 later draws of `crowded-hop` (seed 10) stalled for 31 s with nothing cancelled. Nothing came from the exit for 7 s, the redial through the same first hop took 5 s, and the replay 4 s more. That has no fix yet.
- **A later sweep.** Of 600 draws of `slowed-hop`, 1 stalled. Its user had restarted on the shrunken hop, and took 7 s to reach that hop and 21 s more to shake hands with the exit through it. The median draw's longest stall was 18 s. 400 fresh random seeds were clean.

## A redial after only two timeouts

Other fixes drew the worlds anew, and draw 6 of `slowed-hop` stalled for 37 s. Its exit's timeout had grown to 5 s, so the 10 s that a troubled first hop may explain were only two timeouts.
The redial through that hop took 11 s, and threw away what the old connection had queued. A troubled hop now also explains four timeouts.

| 64 draws each: those that stall; the longest stall, s | `slowed-hop` | `crowded-hop` | `cancels-behind-hop` |
| --- | --- | --- | --- |
| Before | 1; 37.2 | 0; 29.1 | 2; 38.9 |
| **Four timeouts** (kept) | 0; 25.5 | 0; 29.1 | 2; 38.9 |
| 20 s, whatever the timeout | 0; 25.5 | 0; 26.2 | 2; 38.9 |
| A needless redial doubles the wait for the next | 2; 36.9 | 0; 28.1 | 1; 38.9 |

So few stalls cannot tell these rows apart, and `cancels-behind-hop` still stalls in about 3% of draws. The tests take the first 8 of each world, so any change that draws them anew has about one chance in four of failing one.
That happened once more, when new networks began at version 3: 3 of the first 8 draws stalled, and none of the next 32. They passed again after [the knocks](bug-known-8-short-outage-resets.md) were deleted, which may be chance.

## A client that notices the fall itself

We logged each packet's streams, and listed for the worst user of each draw what reached her in every 2 s. Her share is 1 to 2 kB/s, so each needless 2 kB costs her a second or two. These took it:

1. **Short packets to the exit.** Each request, cancellation and acknowledgement of an exit's session crossed the first hop's link as a packet of its own, and so did each answer. In the lossy world, traffic to the exit was 10 to 15 kB/s of 31.
2. **Late news.** A relay asked for frugality only when its control stream woke, up to 8 s after the fall, and filled the spare lane meanwhile. Its report of a jam had to cross the same link.
3. **Needless handshakes:** redials of a first hop that had answered again, three spare lanes for what looked like loss, and a second attempt behind the first.
4. **Ledger replies** of 2 kB, to requests from before the fall, or because an earlier crawl had used up the pause.
5. **A window of a cancelled download.** An exit sent 16 kB on a new lane before it read the packet that cancelled them.

Now a client closes a lane that was fast and is 3 s late (`transport/src/jam.rs`). It closes an exit's lanes at once, before the first hop repeats them. A frugal ordered lane waits 0.8 s after a short packet.
A relay looks for a crawl whenever bytes arrive, holds ledger replies too, and says nothing on a joined lane until its client has. A client drops the needless dials, and gives an overloaded relay about 5 s of silence, not 15.

Each row includes those above it, but for the ones in brackets. Figures are the mean of each draw's longest stall in seconds, and the draws that stall. With 8 to 24 draws, a mean is good to about 1 s on the left and 2 s on the right.

| Change | `cancels-behind-hop` | `cancels-behind-lossy-hop` |
| --- | --- | --- |
| None | 21.8; 2 of 64 | 45.1; 16 of 16 |
| The client finds the fall | 20.2; 0 of 12 | |
| It closes the exit's lane at once | 20.7; 0 of 12 | 38.9; 6 of 8 |
| Fewer dials | 19.9; 1 of 16 | 38.8; 7 of 8 |
| Prompt frugality, held replies, one attempt, the exit's lane before the hop's | 17.6; 0 of 16 | 37.0; 7 of 8 |
| A fall begins a new pause for the ledger | | 34.6; 8 of 12 |
| (Short packets gathered on the hop's own lanes only) | | 34.0; 7 of 12 |
| (The estimate of capacity drops at once) | | 31.9; 7 of 12 |
| (Held sockets may fall to 500 B/s) | | 45.0; 12 of 12 |
| Short packets gathered on forwarded lanes too | | 29.7; 5 of 20 |
| 5 s of grace | 16.1; 0 of 20 | 27.5; 3 of 20 |
| (Closed lanes are reset) | | 29.0; 5 of 20 |
| A redial counts as a jam, and bulk need not wait out the gap | 16.7; 0 of 48 | 29.1; 9 of 24 |
| **All the exit's lanes are closed, and a joined lane waits for its client** | 17.4; 0 of 40 | 29.4; 11 of 24 |

The last two rows each removed the cause of a traced stall of 25 s or more, and neither shows in the means. The longest stall of the last row on the left was 25.7 s, so a rare draw there may still pass 30.
Dropping the estimate at once gained nothing beside the gathering.

Wrong guesses: that finding the fall sooner would do it, and that the needless redials were the cause. Whatever either freed, the short packets took.

- **Tests.** `a_frugal_client_gathers_the_requests_that_its_first_hop_must_pass_on`. The lossy world's test now takes 24 draws, and really fails if their mean is over 37 s.
- **Cost.** On a crawling link an answer may wait 0.8 s at each of three places. New connections wait while an exit's lane is replaced, and if that handshake fails the session has no old lane to fall back on.
- **What is left.** In the first 2 s spare lanes fill too. With 15% loss, TCP's backoff on a kernel that cannot cap it silences a socket for 10 to 20 s.
