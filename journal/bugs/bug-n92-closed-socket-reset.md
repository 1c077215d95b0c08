# N92: An exit's kernel resets the end of an upload to a slow site

**Fixed.**

- **Found by** a tester of the client. It was taken for [N68](bug-n68-session-closed-under-an-upload.md), and outlasted that fix.
- **How it showed.** With no fault, 900 kB went to a site that had shut its sending side and read 20 kB/s. The application saw a clean end, and the site was reset at about 800 kB.
- **Cause.** The exit had written all and closed its socket. Linux 6.15 and later give a closed socket up once its backoff reaches the cap, also in probing a full window, and an exit sets that cap to 1.5 s.
- **Fix.** A socket to a site gets the usual cap of 120 s back when it is closed. It is still given up after 75 s without progress.
- **Tests.** `a_closed_stream_with_capped_backoff_waits_for_a_slow_reader`. It passes without the fix on older kernels, which have no such cap. It and N110's both check the result of the shutdown.
- **Cost.** The kernel keeps such a socket for up to 75 s, where it kept it for a few.
- **Tries at breaking it.** A tester broke it with a site that had paused for 14 s: [N110](bug-n110-reset-after-a-pause.md).
