# review 10, 11 and walk 1, 4: what operators are told

**Fixed.**

- **Found by** an outside review, and by following the guides.
- **How it showed.** `WitnessBehind` stayed silent when witnesses halted the ledger. Relays that were scraped by name looked down. A node's folder could not be moved after `init`. A restart dropped `seeds` and `mirrors` without a word. A validator at block 0 said that no witness was appointed.
- **Cause.** A halted log adds no lag. Only validators answer to a host name. `init` stored an absolute path. A ceremony knows only its plan. Witnesses are appointed in blocks.
- **Fix.** The alert takes any lag while no block comes. The example says which nodes need an address. A file in the node's folder gets a relative path. The ceremony and the runbook name the missing lines. The status says that the witnesses are unknown.
- **Tests.** `each_alert_fires_for_its_own_fault`, `a_node_whose_folder_is_moved_still_finds_the_network_file_in_it`, `a_restart_whose_plan_has_no_seeds_or_mirrors_says_so`, `a_validator_with_no_block_does_not_say_that_no_witness_is_appointed`.
- **Cost.** None.
