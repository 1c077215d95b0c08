# K16: After a start, old gateway keys and old lists of validators are believed

**Partly fixed.** Over a third of a past committee, if they run the only relay of a client which has been off since they left, can pose as a halted ledger and read its passes; one alone can read the requests of such a client whose clock is as far behind.

- **How it showed.** A restarted client that had seen epoch 12 sealed its requests to the key of epoch 0, which a former validator had. A new node dropped three sitting validators for three former ones, on one liar's word.
- **Cause.** Certificates never expire, the client did not save the epoch, and a network file has none.
- **Fix.** `data/relays` has the last epoch seen, and no older key is taken. A request is sealed only while the latest checkpoint is within 6 epochs of the device's clock. Otherwise the client asks the relay for one.
  If that is old too, it sends an empty query, whose random nonce must come back certified. So a wrong clock locks nobody out.
  A halted ledger answers no query, and promise 5 needs a pass to be shown then. So before a pass, f + 1 members of one certified list must sign a nonce with an epoch in which the key is still taken. That needs no quorum.
  A node with only its file takes a list that drops more than f of the file's validators only if f + 1 answered, or from its seeds, or once the rest have been silent for 3 polls. A newer list counts as news only if f + 1 gave one.
  A node that has followed a later [era](../eras.md) takes no key, list or checkpoint of an earlier one.
- **What is left, and why.** To a client that has been off, f + 1 members of its last committee who have all left look just like the f + 1 who are up in a halt. They can read a pass, and nothing that names an account, a note or a channel.
  A device whose clock is behind also believes a checkpoint of the time that it shows.
- **Tests.** `a_restarted_client_seals_nothing_to_a_key_that_it_knew_to_be_old` and `a_new_node_does_not_trade_*`, which are the first cases; `a_client_that_does_not_know_the_epoch_seals_nothing_to_an_old_key`; `a_former_validator_that_replays_an_old_checkpoint_reads_only_an_empty_query`;
  `a_liar_that_gives_out_old_lists_one_by_one_*`; `former_validators_that_repeat_a_stale_list_*`; and `a_former_validator_that_replays_an_old_checkpoint_reads_no_pass`. Expected to fail: `half_of_a_past_committee_that_replays_an_old_checkpoint_reads_no_pass` and `a_former_validator_reads_no_request_of_a_client_whose_clock_is_behind`.
- **Cost.** One round trip before the first request through a relay, after a start or 6 epochs of silence, and one block more if the device's clock is wrong.
  After 6 epochs of a halt, a pass takes f + 1 more round trips, and finds a relay that has moved only while f + 1 validators are up.
  A new node whose file is nearly all out of date, and has no seeds, uses its one validator for up to 3 epochs. A node that hears from f or fewer asks its seeds at each poll.
- **Tries at breaking it.** A reviewer kept a node from its file's validators by giving out old lists one by one, and had a client that had lost its list of relays seal to an old key. Former validators that repeated a stale list then made up the liar's f + 1.
  All three are fixed. f + 1 former validators that all give out old lists in step can still delay a node until their lists run out. The check of the clock has not been attacked.
  A tester ran clocks a year off each way, and a halt of 9 epochs, and users were served. Replays were only read.
  With three founders evicted but still running, a later tester's returning client was served with its clock up to three days behind. No replays were tried.
