# N124: Unread downloads in very small pieces end their whole session

**Open.** If about 260,000 single bytes, each sent by itself, wait for applications that have stopped reading, every connection on that path is reset.

- **Found by** a tester of the fix for [N95](bug-n95-small-frames.md).
- **How it showed.** 30 applications stopped reading, and their sites went on writing single bytes. Within 30 s the client closed the session with `too_many_data_frames`, in 3 runs of 4. Writes of 300 bytes, or 6 streams, did no harm.
- **Cause.** The client takes frames from h2 only as the application reads. h2 allows about 263,000 unread frames of one byte, and a credit window holds more.
- **Fix.** None was tried. Raising h2's allowance would let a relay fill the client's memory. The client has to join small frames as a relay does, also for streams that nobody is polling.
- **Tests.** `an_unread_download_in_single_bytes_leaves_its_connection_open` is expected to fail. It shows the limit with the client's h2 settings alone.
- **Cost.** None yet.
- **Tries at breaking it.** There is no fix to break.
