# traffic 1: Under the TUN, an upload loses its last bytes and ends cleanly

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A site read 1 to 6 bytes too few, and then a clean end.
- **Cause.** smoltcp trims a segment to a scaled window whose edge has moved back, and still takes its FIN.
- **Fix.** The TUN has [its own TCP](../tun-tcp.md), which takes a FIN only behind the last byte.
- **Tests.** `the_kernels_upload_that_ends_at_the_windows_edge_is_whole`, `the_kernels_streams_are_whole_with_any_sizes_windows_pauses_and_half_closes`, `no_run_of_damaged_packets_panics_or_overfills_a_socket`.
- **Cost.** About 350 lines of TCP to keep.
