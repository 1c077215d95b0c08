# N124: Unread downloads in very small pieces end their whole session

**Fixed.**

- **Found by** a tester of the fix for [N95](bug-n95-small-frames.md).
- **How it showed.** 30 applications stopped reading, and their sites went on writing single bytes. Within 30 s the client closed the session with `too_many_data_frames`, in 3 runs of 4. Writes of 300 bytes, or 6 streams, did no harm.
- **Cause.** The client took frames from h2 only as the application read. h2 allows about 263,000 unread frames of one byte, and a credit window holds more.
- **Fix.** Every 16,384 frames, the connection's reader takes what waits on each stream from h2 and joins it (`transport/src/inbox.rs`). It still counts against h2's windows until it is read.
- **Tests.** `an_unread_download_in_single_bytes_leaves_its_connection_open` now runs a whole tunnel, where it ran h2 alone. It also checks every byte, that a waiting reader is still woken, and that a reset stream still ends in an error. In the first case, run again, all 68 MB arrived and the session lasted.
- **Cost.** A lock for each read, and a copy of what is unread every 16,384 frames.
- **Tries at breaking it.** A tester's 30 unread downloads, of up to 3.9 million single bytes, held over one and two hops.
