# P8: A two-hop client that lost its `data` exits through relays that saw its address

**Partly fixed.** After a lost or old data folder, a two-hop user can still be given an exit that she once dialled, if the ledger shows no channel of hers there.

- **How it showed.** After its folder was wiped, a client used its earlier first hop as its exit.
- **Cause.** The dials were only in `data/dialled`, and a missing file was read as none.
- **Fix.** A relay at which a recovery finds an unknown channel counts as dialled, its sessions as an exit end, and the channel is given up, since it is not known in which role it was shown. A dial that led to no channel leaves no trace outside the folder, so nothing can bring it back. To count every relay as dialled only forces the exception for a network with no other exit. The best lead is to fix each relay's role by a keyed hash of its id, which needs no record, and rules out half of an invitation's relays.
- **Tests.** `a_relay_at_which_a_lost_folder_had_a_channel_is_not_the_exit` passes, and so does the outside check `forgotten_dials`. `a_relay_that_a_lost_folder_only_dialled_is_not_the_exit` shows what is left, and is expected to fail.
- **Cost.** After a recovery, or a restart of the network, a two-hop client opens new channels, and needs an exit that it has not used. The wallet's file has a new format.
- **Tries at breaking it.** A reviewer read the change, and found nothing more. No new attack was run.
