# K16: After a start, old gateway keys and old lists of validators are believed

**Partly fixed.** A client that is new, has lost its data or has long been off can have its requests read by a former validator that runs its only relay.

- **How it showed.** A restarted client that had seen epoch 12 sealed its requests to the key of epoch 0, which a former validator had. A new node dropped three sitting validators for three former ones, on one liar's word.
- **Cause.** The client did not save the epoch, and a network file has none.
- **Fix.** `data/relays` has the last epoch seen, and no older key is taken. A node with only its file takes a list that drops more than f of the file's validators only if f + 1 answered, or from its seeds, or once the rest have been silent for 3 polls.
- **Tests.** `a_restarted_client_seals_nothing_to_a_key_that_it_knew_to_be_old` and `a_new_node_does_not_trade_*`, which are the first cases, and `a_new_node_whose_file_has_one_sitting_validator_left_follows_it_in_the_end`. Expected to fail: `a_client_that_does_not_know_the_epoch_seals_nothing_to_an_old_key`.
- **Cost.** A new node whose file is nearly all out of date, and has no seeds, uses its one validator for up to 3 epochs. A client still cannot know of epochs that passed while it was off.
- **Tries at breaking it.** A reviewer ran a liar whose old list wins after 3 silent polls. That should cost only time, since a node with no news asks its file's validators again, but by giving out old lists one by one the liar kept it from ever asking.
  A newer list now counts as news only if f + 1 answered (`a_liar_that_gives_out_old_lists_one_by_one_*`), so a node that hears from fewer asks its seeds at each poll. A client that had lost its list of relays still sealed to an old key, which is what is left. The best lead is to bound the epoch by the device's clock.
  The second fix was only read. The f + 1 answers need not carry the newer list, so f former validators that still answer with a stale one would let the liar go on until its old lists run out. That was not run.
  The first case's body, now shared with the expected failure, is as strict: it waits the same 15 s, and stops early only once it has failed.
