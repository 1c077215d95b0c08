# K16: After a start, old gateway keys and old lists of validators are believed

**Fixed.**

- **How it showed.** A restarted client that had seen epoch 12 sealed its requests to the key of epoch 0, which a former validator had. A new node dropped three sitting validators for three former ones, on one liar's word.
- **Cause.** The client did not save the epoch, and a network file has none.
- **Fix.** `data/relays` has the last epoch seen, and no older key is taken. A node with only its file takes a list that drops more than f of the file's validators only if f + 1 answered, or from its seeds, or once the rest have been silent for 3 polls.
- **Tests.** `a_restarted_client_seals_nothing_to_a_key_that_it_knew_to_be_old` and `a_new_node_does_not_trade_*`, which are the first cases, and `a_new_node_whose_file_has_one_sitting_validator_left_follows_it_in_the_end`.
- **Cost.** A new node whose file is nearly all out of date, and has no seeds, uses its one validator for up to 3 epochs. A client still cannot know of epochs that passed while it was off.
- **Tries at breaking it.** None yet.
