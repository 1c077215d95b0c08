# N60: One validator can keep another's disk, link and processor busy

**Fixed.**

- **Found by** a reading of every message between validators, after [V3](bug-v3-batches-kept-for-ever.md).
- **How it showed.** In the simulation a liar was sent 1,650 MiB of batches in 6 s, and 500 MiB of old blocks in 2 s. It had any number of requests for notes looked up at once, and one offer of key shares checked 160 times in 5 s.
- **Cause.** Reads were bounded at a time, and not in a second. The other three had no bound.
- **Fix.** Each has a limit for each peer, which [the table](../spreading.md#what-one-validator-can-ask-of-the-others) gives. Batches and files have one each, since votes wait for batches. The seeded liar has these acts too.
- **Tests.** `a_liar_has_a_disk_read_for_it_only_so_fast`, `a_liar_has_batches_sent_again_only_so_fast`, `a_peer_is_sent_old_blocks_only_so_fast`, `a_peer_has_only_three_requests_for_notes_looked_up_at_a_time`, `a_dealer_that_repeats_its_offer_has_it_checked_only_now_and_then`.
- **Cost.** A validator that catches up gets at most 32 MiB of files and as much of batches a second from each peer.
- **Tries at breaking it.** A tester read it, since it takes a liar, and saw no flaw. Wiped validators caught up under a light load, which does not reach the limits.
