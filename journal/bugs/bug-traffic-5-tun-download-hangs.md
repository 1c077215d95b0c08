# traffic 5: Under the TUN, a download hangs after its reader pauses

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A download with a small receive buffer stopped halfway, for good.
- **Cause.** The kernel dropped a segment as it shut its window. smoltcp's zero-window timer replaces its retransmission timer, and in `LAST-ACK` it ignores a window update.
- **Fix.** [Our own TCP](../tun-tcp.md) has one timer, which runs while anything is unacknowledged.
- **Tests.** `the_kernels_download_goes_on_after_its_reader_has_paused`, `the_kernels_streams_are_whole_though_its_packets_are_lost`.
- **Cost.** None besides that code.
