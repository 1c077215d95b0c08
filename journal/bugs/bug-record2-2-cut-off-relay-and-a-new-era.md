# record2 2: A relay that is cut off while an era begins refuses a channel that it has been serving

- **Found by** an outside test.
- **How it showed.** After a top-up and a rest, a user had no page for 50 s, with 2.5 MB left of the deposit that her exit knew.
- **Cause.** The top-up replaced the channel's proof with one of the new era, and a relay could learn an era only from the validators.
- **Fix.** The client shows the relay the eras that it lacks, and offers the channel again: see [the design](../showing-eras-to-relays.md). First channels, top-ups and both hops go through the same `Session::attach`. Passes are shown only to validators.
- **Tests.** `relays_that_are_cut_off_while_eras_begin_take_top_ups_and_serve_after_a_rest`, and `shown_eras_count_for_one_connection_and_only_if_they_are_proven`.
- **Cost.** A new session with such a relay takes up to 3 s and two or three round trips more. A relay that really is resting gets one more request. Both ends must be new: with an older one the channel is refused as before.
