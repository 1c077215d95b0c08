# Three small faults of the wallet's commands

**Fixed.** Outside tests found each.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In a halt, `wallet balance` said `that has not happened yet`. | That is a validator's answer to any request that it has held too long. | The wallet says that the ledger is confirming nothing, and why that may be. | `a_halted_ledger_is_named_as_the_cause` |
| `wallet invite` failed on a machine with no client, though `gift --invite` worked. | Only gifts could buy relays. | It buys one pass, at the usual fee. | `an_invitation_with_no_gift_costs_a_machine_that_knows_no_relay_one_pass` |
| No key could be made on exFAT through FUSE. | It has neither hard links nor `RENAME_NOREPLACE`. | The draft is renamed under a lock on the folder, if the name is free. Writing the key in place was rejected, since a crash would leave an empty one. | `without_hard_links_only_one_of_several_drafts_takes_a_name` |
