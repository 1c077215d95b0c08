# V1: One validator of four stops all receipts and settlement

**Fixed.**

- **How it showed.** A liar gave each leader 700 valid batches that the others lacked. Every honest view timed out, and nothing was saved in 2 minutes.
- **Cause.** A leader named whatever a liar's word made eager or available, without limit, and voters fetched it 16 batches to a round trip.
- **Fix.** Voters ask for all of a block's missing batches at once, and a block has at most 1,024. No fixed limit suits every link, and a leader cannot tell a lying origin from a lying voter. So each peer's
  batches get a share of a leader's blocks, which is cut to 1/8 when its proposal fails, and grows by 128 KiB otherwise. Its own batches need none, so every honest member gets its whole window in on its turn.
- **Siblings.** A final block's batches were asked of its leader first, and a liar could lead a returning validator along an endless trail of tiny answers. An `Offer` of old batches made honest peers
  push each other's real `Held` out of memory; that word now stays with the waiting batch.
- **Tests.** `a_liar_that_gives_each_leader_eager_batches_of_its_own_stops_nothing`, `a_liar_that_keeps_each_batch_from_one_validator_stops_nothing` and, on sockets, `a_receipt_is_saved_though_a_liar_gives_each_leader_batches_of_its_own`
  now pass. The first two now end as soon as their assertion holds, and no longer sit out their 2 minutes. New: `a_liar_that_gives_each_leader_more_than_the_links_can_fetch_in_a_view_stops_nothing`, which needs the share, and two in `pool.rs`.
- **Cost.** `Fetch::Batches` takes a list, so peer messages are version 4. After a failed proposal a leader takes less from each peer for a while (2 MiB after one). A liar can still make blocks take nearly a timeout each, and fail one now and then.
- **Tries at breaking it.** A reviewer broke it with empty batches, which took every entry of a block: [N10](bug-n10-empty-batches.md), run and fixed. Reading the fetch and the share for a fork or for a stall with no liar found nothing.
  After that fix, 80 fresh seeds of the random liar passed, and the slowest recovered in 21 s.
  The two tests that end early are as strict, since their assertion cannot turn false once it holds. So are the changed unit tests, and the storm's split `story`, which keeps its seeds and checks.
