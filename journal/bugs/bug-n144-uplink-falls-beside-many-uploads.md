# N144: When the uplink falls beside many uploads, a new connection waits for minutes

**Fixed.**

- **Found by** a tester of the fix for [N117](bug-n117-request-behind-many-uploads.md).
- **How it showed.** 100 uploads ran over one hop, and the way to the exit fell from 20 Mbps to 400 kbps. No new connection was answered in 140 s, in 3 runs of 3.
- **Cause.** Each stream could queue 128 KiB in HTTP/2, which sends one frame of each in turn. A round took half a minute, and carried one receipt. Uploads took turns outside HTTP/2 only behind a first hop.
- **Fix.** On any leg, streams wait once they have sent 128 KiB since HTTP/2 last had nothing left to write, and then share the next 128 KiB (`upload_turns.rs`).
- **Tests.** `a_request_does_not_wait_behind_many_uploads_when_the_uplink_falls`.
- **Cost.** Many uploads at once go in smaller frames: 1.3 kB each for 100. Their speed on a fast link was not measured.
- **Tries at breaking it.** Found by a tester: on the fallen uplink a new connection took about 10 s. Once the leg was reset, they failed at about 40 s in 3 runs of 5, and took 24 to 34 s in the others. With no reset, one run of 5 had four failures in a row over 160 s, perhaps after a resumption that the client began itself. Uploads stayed whole, and two hops took 6 s (1 run).
  After the last fix, a tester's new connections took 13 to 24 s beside 100 uploads at 400 kbps with repeated resets, where they had failed at 40 s. They still failed in two runs in which another flow starved the leg to 1 kB/s.
- **Second cause.** On a new leg the client asks the relay where to go on, and sends nothing for that round trip. Its replay buffer took every write meanwhile, so the leg never looked full, and megabytes queued there.
- **Second fix.** The leg counts as full until the relay has answered (`resume.rs`). So uploads get at most one round ahead in that time.
- **Its tests.** `uploads_wait_until_the_relay_has_said_where_a_new_leg_goes_on`, and `a_request_does_not_wait_behind_many_uploads_after_a_resumption_on_a_fallen_uplink`, where a request waited behind 3.6 MB without the fix and 0.2 to 0.5 MB with it.
- **Run again,** with the uplink shared with one other flow, so that its queue stays full. After a reset, new connections took 38 s or failed (1 run), and now take 9 s (7 resets in 2 runs), as they do with none (2 runs).
  When the leg went silent and the client resumed by itself, they failed twice (1 run), and now take 16 s (1 run). That would explain the tester's failures with no reset, which were not seen otherwise.
