# record6 1: A relay whose disk hangs still freezes

- **Found by** an outside test.
- **How it showed.** With its volume frozen, a relay served nobody from its next poll of the validators' list until the thaw.
- **Cause.** The fix of [record5 2](bug-record5-2-stalled-disk.md) moved only receipts off the traffic's thread. The list of validators, the proofs of the address, the public address and both files of ways were still saved on it. The serial was saved elsewhere, but heartbeats waited for it. Each dial waited for a read of the public address.
- **Fix.** The relay's five small files have copies in memory, which one task writes, and writes again after a failure (`relay/src/small_files.rs`). An announcement waits up to 1 s for that. The guards on dialling are told the public address. Every node's list of validators is saved on another thread, and used after 2 s whether or not that has ended.
- **Cost.** A relay that is killed while its disk hangs may come back with a lower serial. Validators then show it the descriptor that outranks it, as after a lost disk.
- **Left as it is.** A new era is saved before it is used, on another thread. So a relay whose disk hangs across a change of era takes no proof of the new one until the thaw.
- **Tests.** `a_relay_whose_disk_hangs_announces_itself_and_saves_its_address_afterwards`, `a_new_list_is_used_while_the_disk_hangs_and_is_saved_afterwards`, `a_value_is_in_force_at_once_and_is_written_when_the_disk_works_again`.
