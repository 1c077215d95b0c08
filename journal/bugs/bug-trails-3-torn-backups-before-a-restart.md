# trails 3: torn backups from before a restart lose an epoch

**Fixed.** The choice of snapshot has [since been replaced](../torn-disks.md).

- **Found by** an outside test of the fix for torn backups.
- **How it showed.** Every validator's `epochs/` was copied one snapshot before the rest. The network was restarted, and then all were restored. The epoch that had settled during the copy was gone, though witnesses had every block.
- **Cause.** The replay of the ended log began at its newest snapshot, which was already past that epoch.
- **Fix.** It chooses its snapshot as a start does, with `Inventory::best_start`. It also goes on while it holds an epoch that is not stored yet, even if a peer has meanwhile supplied the last one.
- **A first attempt was not enough.** The rows came back, but `/v1/epochs/1` had another `certificate` and `era`. The first certificate is in the witnesses' copies of the blocks after the settlement. The disk had those blocks, so nobody was asked for them, and the new committee signed afresh. The replay now asks for the copies from that block on, before it has anything signed again.
- **Cost.** If no witness has a certificate, as with copies that c20f3a7e made, the epoch comes back up to 10 s later.
- **Test.** `torn_backups_from_before_a_restart_lose_no_epoch_and_no_certificate`. The outside test's script now passes.
- **A changed test.** A second reader saw that this test took the backup's last epoch. If one more settled before the kill, no snapshot was past it, and the test proved nothing. It now picks the epoch first, and checks that every backup has a snapshot on each side of that epoch's end.
