# N144: When the uplink falls beside many uploads, a new connection waits for minutes

**Partly fixed.** If a one-hop session is resumed while 100 uploads fill an uplink that has fallen to 400 kbps, new connections take 24 s or more, or fail, and they have also failed there with no reset of the leg.

- **Found by** a tester of the fix for [N117](bug-n117-request-behind-many-uploads.md).
- **How it showed.** 100 uploads ran over one hop, and the way to the exit fell from 20 Mbps to 400 kbps. No new connection was answered in 140 s, in 3 runs of 3.
- **Cause.** Each stream could queue 128 KiB in HTTP/2, which sends one frame of each in turn. A round took half a minute, and carried one receipt. Uploads took turns outside HTTP/2 only behind a first hop.
- **Fix.** On any leg, streams wait once they have sent 128 KiB since HTTP/2 last had nothing left to write, and then share the next 128 KiB (`upload_turns.rs`).
- **Tests.** `a_request_does_not_wait_behind_many_uploads_when_the_uplink_falls`. Expected to fail: `a_request_does_not_wait_behind_many_uploads_after_a_resumption_on_a_fallen_uplink`.
- **Cost.** Many uploads at once go in smaller frames: 1.3 kB each for 100. Their speed on a fast link was not measured.
- **Tries at breaking it.** Found by a tester: on the fallen uplink a new connection took about 10 s. Once the leg was reset, they failed at about 40 s in 3 runs of 5, and took 24 to 34 s in the others. With no reset, one run of 5 had four failures in a row over 160 s, perhaps after a resumption that the client began itself. Uploads stayed whole, and two hops took 6 s (1 run).
  In the test, a request waited behind 1.3 to 3.4 MB after a resumption, and 0.3 to 0.5 MB with none (3 runs). No test shows the failures with no reset. The cause has not been found, and no fix has been tried.
