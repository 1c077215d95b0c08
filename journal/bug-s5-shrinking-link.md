# S5: When a crowded link shrinks, users get nothing for up to 75 s

**Partly fixed.** When a first hop with 14 busy two-hop users falls to 300 kbps, one of them still waits over 30 s in about 1 simulated run of 50, and [longer after cancelling a download](bug-n4-cancelled-queue.md).

- **How it showed.** Seeds 3525, 9088 and 700242, three directed worlds, and the outside check: 11 users of a kernel link that falls to 300 kbps, where the queue dropped half of all packets for 75 s. Also K7 and P7.
- **Cause.** The scheduler paced only new payload, and much else reached the link. `ss -ti` on the real link showed the first three:
  1. Each socket held 65 kB unsent, half a minute of its share, under a limit of 3 kB. Linux looks at `TCP_NOTSENT_LOWAT` only when it begins a buffer, and joins writes up to 64 KiB.
  2. Packets that the machine's own queue refused were not retransmissions, so the estimator saw 3% loss where there was 60%.
  3. Each resumption wrote its replay straight to a new socket. The loss silenced other sessions, which resumed in turn.
  4. BBR resent what sockets held at its old rate. Frames of tens of kB took many seconds to arrive whole. Clients redialled exits through the same crawling first hop.
- **Fix.** Writes are kept apart (`MSG_EOR`) under a low limit, which starts at 8 KiB. Loss counts what is neither delivered nor in flight. A replay waits for the scheduler. Downloads have dynamic frames, as uploads had.
  After 15% loss, sockets are held to equal shares. Loss that outlasts that becomes the baseline, so a lossy border cannot lock the hold in. An exit behind a troubled first hop is redialled that way only after 10 s of silence.
  The hold alone had failed on the real link. On the real link the rest was enough without it, and in the simulation it was not. A deeper cut of the pace added nothing.
- **Tests.** The two `directed_…_loses_most_of_its_link_…`, `small_writes_do_not_slip_past_a_low_limit_on_unsent_bytes`, `segments_that_the_machines_own_queue_refused_count_as_lost`, `a_replay_begins_with_a_short_record_…`,
  `a_download_begins_with_small_frames`, two on held sockets in `estimator.rs`, and `an_exit_is_redialled_through_an_overloaded_first_hop_only_after_a_long_silence`. The outside check passed 7 runs of 7, with silences of at most 24 s and about an eighth of packets dropped.
  The three seeds pass. `crowded-hop` fails 1 draw of 48 (37 s, not traced), where it failed 14 of 16, and its usual longest stall is 20 s. So a change that draws its test anew fails it about 1 time in 6.
  The best lead: a socket's share comes from `capacity`, which lumpy acknowledgements keep too high, and the hold is off while any burst runs.
- **Cost.** Downloads' frames are at most 64 KiB, where they were 127, and start at 2 KiB. A replay is as slow as payload. A dead connection to an exit behind an overloaded hop is mended after 10 s, not 1. Only Linux's TCP sockets can be held; QUIC's are not.
- **Tries at breaking it.** None yet.
