# K16: After a start, old gateway keys and old lists of validators are believed

**Partly fixed.** A former validator that runs the only relay of a client which has been off since it left can pose as a halted ledger, and so read that client's passes and learn the relays that they show.

- **How it showed.** A restarted client that had seen epoch 12 sealed its requests to the key of epoch 0, which a former validator had. A new node dropped three sitting validators for three former ones, on one liar's word.
- **Cause.** Certificates never expire, the client did not save the epoch, and a network file has none.
- **Fix.** `data/relays` has the last epoch seen, and no older key is taken. A request is sealed only while the latest checkpoint is within 6 epochs of the device's clock. Otherwise the client asks the relay for one.
  If that is old too, it sends an empty query, whose random nonce must come back certified. So a wrong clock locks nobody out.
  A node with only its file takes a list that drops more than f of the file's validators only if f + 1 answered, or from its seeds, or once the rest have been silent for 3 polls. A newer list counts as news only if f + 1 gave one.
- **What is left, and why.** A halted ledger answers no query, and looks just like a liar that replays its last checkpoint. Promise 5 needs a relay that moves in a long halt to be found, so a pass is shown without that proof. Nothing that names an account, a note or a channel is.
  A device whose clock is behind also believes a checkpoint of the time that it shows.
- **Tests.** `a_restarted_client_seals_nothing_to_a_key_that_it_knew_to_be_old` and `a_new_node_does_not_trade_*`, which are the first cases; `a_client_that_does_not_know_the_epoch_seals_nothing_to_an_old_key`; `a_former_validator_that_replays_an_old_checkpoint_reads_only_an_empty_query`;
  `a_liar_that_gives_out_old_lists_one_by_one_*`; and `former_validators_that_repeat_a_stale_list_*`. Expected to fail: `a_former_validator_that_replays_an_old_checkpoint_reads_no_pass`.
- **Cost.** One round trip before the first request through a relay, after a start or 6 epochs of silence, and one block more if the device's clock is wrong.
  A new node whose file is nearly all out of date, and has no seeds, uses its one validator for up to 3 epochs. A node that hears from f or fewer asks its seeds at each poll.
- **Tries at breaking it.** A reviewer kept a node from its file's validators by giving out old lists one by one, and had a client that had lost its list of relays seal to an old key. Former validators that repeated a stale list then made up the liar's f + 1.
  All three are fixed. f + 1 former validators that all give out old lists in step can still delay a node until their lists run out. The check of the clock has not been attacked.
  A tester ran clocks a year off each way, and a halt of 9 epochs, and users were served. Replays were only read.
