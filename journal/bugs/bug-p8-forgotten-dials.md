# P8: A two-hop client that lost its `data` exits through relays that saw its address

**Fixed by a refusal,** for a restored phrase, a copied key and a restored folder (see the end).

- **How it showed.** After its folder was wiped, a client used its earlier first hop as its exit.
- **Cause.** The dials were only in `data/dialled`, and a missing file was read as none.
- **Fix.** The log is also written beside the key, and whatever either copy has counts. So a lost, old or damaged data folder forgets nothing.
  The log names the channels that were held at undialled relays. A recovered channel that it lacks shows a gap, so its relay counts as dialled and the channel is given up. So is an exit's channel once anything has dialled that exit, even while the client was off.
- **What is left, and why.** With both copies lost, a dial that led to no channel has left no trace. A client must dial whichever relay an invitation names, so afterwards any relay may have been dialled, and to assume so would end two hops for that key for good.
  To fix each relay's role by a keyed hash needs no record. But it makes one invitation of 3 relays in 8 useless, and leaves a user of a network of 3 relays no path in 1 case of 4. Neither was built.
  No copy elsewhere can close it either. The first dial is the only way to reach that place, and in the test it comes before there is a key. So the new device holds exactly what it would have held had that dial never been made, and can be right in both cases only by refusing the relay in both.
  The only relays that it can be sure of are those that joined after the loss. That rule would have to hold for every newcomer too, who would have no path until an exit joins.
- **Tests.** `a_relay_that_a_lost_folder_only_dialled_is_not_the_exit`, whose user now has a key file; `…_was_only_dialled_since_a_backup_of_the_folder_…`; `…_at_which_a_lost_folder_had_a_channel_…`; `a_lost_folder_does_not_cost_a_user_her_only_exit`; and the outside check `forgotten_dials`.
- **Cost.** One more file, `wallet.dialled`, which outlasts the data folder on a seized device, and one more write before a first dial. `dialled` has a new format.
  A key that is not a file, or is where nothing can be written, has no second copy. With both copies lost, a client needs an exit at which it has no channel. A network of 3 or 4 relays may have none, and she then has no path until one joins or she turns two hops off.
  A channel's [parity](bug-n21-probe-of-a-first-hop.md) could carry its role to a new device, but only if every client chose it at every opening, which often takes an exchange of notes. That was not built.
- **Tries at breaking it.** A reviewer read the first change, and found nothing more. A tester of the second copy found that it forgot a rendezvous whose TLS key had changed: [N102](bug-n102-rendezvous-with-a-new-key.md), and that a running client missed a command's dials: [N108](bug-n108-dial-beside-a-running-client.md).
  A run of 145 faults had lost, old and garbled copies too, and they held.

## A restored phrase refuses two hops (J110)

We had called this unfixable, since the new device cannot know what was dialled. That holds, but the device does know that it was given a phrase, and can refuse.

The log now says, for each key that has used it, whether it has all of that key's dials. It has not if it first met the key after a restore. A client with `hops = "two"` then does not start until
the old `wallet.dialled` is copied beside the key, or the user gives `--accept-lost-dials`. Either lasts. One hop and `auto`, which promise nothing of the kind, are not refused.

| Option | Why not |
| --- | --- |
| Refuse while there is no log | The restore's own first dial makes one. |
| Write a marker at the restore, for the user to delete | Copying the old log, as the guide already said to do, would not have lifted it. |
| One flag in the log | A folder whose first key was set aside would vouch for the phrase that replaced it. |

All three were only reasoned about. The log's format is now 5. One of format 4 counts as complete, so a wallet that an earlier release has restored and run is not asked. A copied log that is out of date passes too.

Tests: `a_relay_that_a_lost_device_only_dialled_is_not_the_exit`, now of the refusal, both `a_restored_phrase_has_two_hops_…`, and `a_log_of_format_4_keeps_its_dials_and_counts_as_complete`.

### Accepting the risk left no exit

An outside test restored a phrase with `--accept-lost-dials`, on a network whose only exit took second hops. The recovery found her channel there, took that for a gap in the log, and ruled the exit out for good.

The log now records the acceptance. A recovered channel is still given up, but then rules its relay out only if it was not a hidden one, the relay can be dialled, and another exit is known. Without the flag nothing changes, since an older client may have dialled even such an exit.
The flag does not undo a gap that an earlier start has logged. Test: `a_user_who_accepts_lost_dials_keeps_an_exit_that_she_only_reached_by_a_first_hop`.

We looked again for a rule that would catch a copied key. A key with no log is also what `found --key` and a devnet make, and an old backup has a log that looks whole. So that case stays open.

## A copied key refuses two hops too

Both of those objections can be met. `found --key`, a devnet and the client now start a log with each key that they make, so a key with no log is a copy. And the log has the key file's time of birth, or its inode where there is none, which no copy keeps. A log beside another file no longer vouches for its key. Either is refused two hops until `--accept-lost-dials` is given once.

- **Tests.** `a_relay_that_a_lost_device_only_dialled_is_not_the_exit_of_a_copied_key`, now of the refusal; `a_log_vouches_for_its_key_after_a_move_and_not_after_a_restore_from_a_backup`; `a_log_of_format_5_keeps_its_dials_and_its_two_hops`.
- **Cost.** Format 6, and one write at each start. A move to another disk asks once, and so does a key that an earlier release made and that never dialled. A key that is mounted anew at each start needs the setting. `found --key` leaves a small `.dialled` file beside any new key.
- **Rejected (reasoned).** The inode alone: FAT and overlays change it, and a deleted file's is used again.
- **What is left.** A disk image that is rolled back, a backup that is written over the same files, and a backup of a folder that was once restored from its phrase. The last must take a foreign log, since the guide says to bring one.
