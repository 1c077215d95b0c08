# R1: One opening fee takes all of a relay's places and streams

**Fixed.**

- **How it showed.** One channel on which nothing was signed held 64 places of 64, 32,768 streams, and 200 MiB of uploads on 100 connections.
- **Cause.** A session that released a shared channel left its queue, which was all that the limit of 4 counted. Four siblings: an ended session kept its place for as long as its client left the news unread; an attach or a receipt for one byte kept a place from being idle; and streams and name lookups each went to whoever came first.
- **Fix.** A channel also counts the sessions that have left it for no other. An ended session gives its place up at once, and is closed whatever its client does. A place is kept by 32 KiB in 30 s.
  At the limit, the channel with the most streams is refused and gives way to others. A lookup cannot be cancelled, so a channel gets a quarter of those that are free.
  Many fees could still fill memory, so queued uploads have a bound in all, and a ledger reply that is not read is thrown away after 75 s.
- **Tests.** The three `one_channel_…` tests, which first showed it, pass. New: `a_session_that_is_ended_loses_its_place_though_its_client_reads_nothing`, `a_user_is_served_while_many_channels_hold_all_the_streams`, `a_place_is_kept_by_real_traffic…`, `many_channels_together_queue_no_more_upload…`, `a_reply_that_is_never_taken_is_thrown_away`, `names_that_never_answer_leave_lookups_for_other_channels`.
  The tests in `hostile/exhaustion.rs` now run each in its own process, with the same assertions.
- **Cost.** On a full relay, a user who moves under 32 KiB in 30 s may lose her place, and the heaviest user her oldest stream. A client too slow to take `Ended` within 2 s sees a broken connection. The threat model has the prices that remain.
- **Tries at breaking it.** Read for honest users who are refused. None is until a limit is full, and a channel may have more lookups than a connection has dials. The changed tests keep their loads and assertions, and a test's own process must report one pass, so they are as strict.
