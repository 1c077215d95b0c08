# traffic 15: After a fast upload, the client signs nothing for seconds

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After 4 GB at 900 Mbps, 1.5 MB stayed unsigned and a keystroke took 9 s.
- **Cause.** Every receipt for an upload was charged to the rate limit on small receipts, even a full step, which that limit does not hold back. Its debt grew without bound.
- **Fix.** Only a receipt that the limit can delay is charged to it.
- **Tests.** `the_end_of_a_fast_upload_is_signed_for_at_once`.
- **Cost.** None.
