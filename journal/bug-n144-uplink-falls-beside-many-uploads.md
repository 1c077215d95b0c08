# N144: When the uplink falls beside many uploads, a new connection waits for minutes

**Fixed.**

- **Found by** a tester of the fix for [N117](bug-n117-request-behind-many-uploads.md).
- **How it showed.** 100 uploads ran over one hop, and the way to the exit fell from 20 Mbps to 400 kbps. No new connection was answered in 140 s, in 3 runs of 3.
- **Cause.** Each stream could queue 128 KiB in HTTP/2, which sends one frame of each in turn. A round took half a minute, and carried one receipt. Uploads took turns outside HTTP/2 only behind a first hop.
- **Fix.** On any leg, streams wait once they have sent 128 KiB since HTTP/2 last had nothing left to write, and then share the next 128 KiB (`upload_turns.rs`).
- **Tests.** `a_request_does_not_wait_behind_many_uploads_when_the_uplink_falls`.
- **Cost.** Many uploads at once go in smaller frames: 1.3 kB each for 100. Their speed on a fast link was not measured.
- **Tries at breaking it.** None yet by another.
