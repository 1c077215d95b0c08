# V3: A lying leader fills every honest disk, for ever

**Fixed.**

- **How it showed.** One proposal, which claimed 64 bytes and got no vote, left 45 MB on every honest disk for good.
- **Cause.** A fetched batch was written first, and its size and expiry were checked afterwards. Nothing limited how fast an origin's short-lived batches were written, either.
- **Fix.** A fetched batch is checked against its entry and block before it is written. Every batch is also charged to whoever sent or proposed it, and refunded when it is executed (`mempool/unordered.rs`).
  So a peer can waste 128 MiB and then 256 KiB a second, about 1 GB before it is pruned, and honest load is not limited. The limit refills with time, so it cannot deadlock the log.
- **What remains.** Valid batches that do get executed are kept until they expire, like anyone's. A liar pays for those with its own bandwidth, byte for byte.
- **Tests.** `a_lying_leader_leaves_nothing_on_honest_disks_for_ever` now passes. Its liar was changed to answer a request that names several batches; its assertion is as it was.
  New: `a_liar_whose_batches_are_never_ordered_gets_only_so_many_written`, `a_peer_whose_batches_are_executed_is_never_refused`.
- **Cost.** None.
- **Tries at breaking it.** Read only. No way was found to use up an honest leader's allowance faster than it refills. A validator that was catching up still wrote 8 MiB a second from each origin, uncharged ([N61](bug-n61-writes-while-behind.md)).
  `Supplier` still sends all 64 batches, four to each of 16 requests, so its test is as strict.
