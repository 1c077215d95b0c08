# connectors 6: Abandoned uploads to one hung site starve every upload through that exit

**Partly fixed.** Each further stuck upload keeps its share for up to an hour, so the share decays, and is 2 KiB again after about 100.

- **Found by** an outside test.
- **How it showed.** After 40 uploads to a site that had stopped reading, 1 MB to a healthy site went at 19 kB/s, at a round trip of 100 ms.
- **Cause.** Unread streams filled the session's buffer up to its reserve. Every other stream then got 2 KiB a round trip, though the reserve was a quarter of the buffer.
- **Fix.** A stream may now hold 1/16 of what is free in the reserve's upper half, up to 32 KiB. The lower half is kept for requests. Dropping an upload when its program resets was rejected, since its bytes were acknowledged and its site may only have paused. Growing the exit's buffer for each stream was rejected too: memory there must cost money.
- **Tests.** `streams_that_are_not_read_leave_the_next_a_useful_window`. Expected to fail: `two_hundred_streams_that_are_not_read_leave_the_next_a_useful_window`.
- **Cost.** Unread streams use the whole buffer up after about 60% as many as before. With the largest buffer, that is still more than a session may have.
