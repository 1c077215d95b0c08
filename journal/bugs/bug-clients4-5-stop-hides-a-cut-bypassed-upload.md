# clients4 5: A stop cuts an upload to a bypassed site, and exits with 0

- **Found by** an outside test.
- **How it showed.** A busy site got 128 kB of 500 after one Ctrl-C, and none of 4.6 MB after two. The client said nothing.
- **Cause.** A bypassed connection had a wait of its own, which ended once the kernel had the bytes, and was never counted.
- **Fix.** That wait is deleted. A bypassed upload is followed like any other, and is delivered when its site has acknowledged it. The exit had a sibling: it confirmed an upload whose site reset while the last bytes waited in its socket.
- **Tests.** `a_stop_delivers_an_upload_to_a_bypassed_site_or_counts_it`, `a_flush_and_a_shutdown_fail_if_the_peer_resets_before_it_has_everything`.
- **Cost.** A stop waits for a bypassed site that has paused, for up to an hour or a second signal.
