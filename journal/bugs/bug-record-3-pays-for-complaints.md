# record 3: A client signs for bytes that no application moved

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A one-hop user signed for 4 kB more for each relay that was blocked for her, again at each start. Each start also counted as another user's complaint.
- **Cause.** A complaint was a handshake through a metered stream, and its hourly limit was only in memory.
- **Fix.** The first hop makes the complaint itself, for free, on `PassComplaint`. A client does not complain in its first hour of a relay that had already failed when it last ran.
- **Tests.** `a_user_signs_only_for_her_applications_bytes_though_a_relay_is_blocked`.
- **Cost.** A first hop makes up to 16 unpaid handshakes for a paying session, and then one a minute. A relay older than version 3 passes no complaints on for a new client.
- **Rejected.** Leaving the stream's bytes unsigned, which would wear the credit window for good.
