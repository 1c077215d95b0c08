# known 7: Five unpaid links crash a relay

**Fixed.**

- **Found by** an outside test. It is also review 1.
- **How it showed.** Five links each ended a stream at 2^62 - 1, and the relay's sum of buffered bytes overflowed.
- **Cause.** A frame's offset was counted before the limit was checked, and the failed link stayed in the sum while it closed.
- **Fix.** `Streams::check_reach` refuses the frame before any state changes. It replaces both later checks.
- **Tests.** `a_frame_beyond_the_limit_is_refused_before_it_is_counted`.
- **Cost.** Two more map lookups a frame.
- **Rejected.** A saturating sum, which would leave the false figure for its other readers.
