# N13: A relay is paid for junk on streams that it denies

**Fixed.**

- **How it showed.** A reviewer of [S1](bug-s1-cancelled-downloads.md)'s fix had a relay deny a stream, send 100 kB of junk on it and say `CreditBlocked`. The client signed for all of it, though no application had cancelled anything or seen a byte.
- **Cause.** Every stream that was dropped before its end counted as cancelled, also one that its relay had denied or reset.
- **Fix.** Nothing more counts on a stream once its reader has been given an error.
- **Tests.** `junk_on_a_stream_that_its_relay_has_denied_is_not_paid_for`, which is the first case. A reset has no test of its own.
- **Cost.** None.
- **Tries at breaking it.** By reading, a stream whose writer is the first to learn of a reset, or that the client gives up as late, still counts as cancelled, within [S1](bug-s1-cancelled-downloads.md)'s 128 KiB. A dial reads the answer after a failed write, so a denial is always seen.
  One run of a denial, junk, a reset and a failed write had nothing signed; why was not worked out.
