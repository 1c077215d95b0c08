# N81: A past committee that comes back with old or empty disks begins a second log

**Fixed** by [cosigned heads](../cosigned-heads.md). What a network with no witnesses still risks is [a limit](../../docs/design/validators.md#witnesses). The rest of this entry is about the earlier fixes.

- **Found by** a tester of the operator's tools.
- **How it showed.** The committee had grown to seven, and three of the four founders started again from their keys. After 4 s they ran a new log from the genesis, with valid certificates. A balance of 96 GB was given as 0, and 36 GB was "Sent" that the real ledger never saw.
- **Cause.** A disk knows only the committee of its day, and a quorum of such disks confirm each other. The sitting members cannot connect, since those disks do not know them.
- **Fix.** A validator does not vote below a height that the log is known to have reached.
  - That is block 1, unless it has the note that `found` leaves beside its key. The note is written once a live ceremony has an outcome, names it, and is deleted at the first block.
  - The certified list of validators has a height, and the one beside the network file counts. Members keep a list on disk, and show it on the public port of any member that is silent or behind, which then lets the list's members in.
  - So does the height of a certified snapshot that any peer offers. A peer that only says that it is ahead holds the vote back for 10 s. Without that limit, one liar could stop the log for good after a power cut.
  - A validator whose saved list is damaged votes on a still log only once every member has answered. It leaves that file as it is until it has a certified list to put there.
- **Tests.** `founders_that_come_back_with_only_their_keys_do_not_begin_a_second_log`, those of `past_quorum.rs` and `old_disks.rs`, `one_validator_that_claims_a_long_pruned_log_only_delays_the_rest_after_a_power_cut`, `a_founder_left_alone_says_whom_it_waited_for_and_writes_nothing`, `a_note_begins_only_the_log_of_its_own_ceremony`, `a_note_that_cannot_be_deleted_is_refused_before_any_vote_and_works_from_the_data_folder`.
  With witnesses, and no longer expected to fail: those of `restores.rs`, and `a_past_quorum_with_old_copies_of_everything_waits_though_nobody_else_can_reach_it`.
- **Cost.** After all validators restart at once, the log waits 3 s, and up to 10 s more for each liar. The list has a new field, is signed once a term, and has a new request. A founder who moves its key before the first start must move the note too, to `data` if the key's folder is read-only. A copy of the note defeats its check.
  If a member is away and the log needs the vote of one whose list is damaged, it waits until the first returns, a peer that is caught up gives the second a list, or its operator deletes that list and starts it again.
- **Tries at breaking it.** The tester's script with 3 of 7 lost: keys only, `data` lost with the others paused, old `data`, and old folders. All four caught up, with no wrong balance.
  A tester of disks found that a `found` which gave up still left the note, and that a read-only note stopped the validator at each start. Both are dealt with above.
  A tester of the second fix found [N129](bug-n129-height-of-the-saved-list.md), and that one old disk is enough to lead empty ones past block 1. A start on the old network also deleted a restart's note, which now stays: `a_start_on_the_old_network_keeps_the_note_that_lets_its_successor_begin`.
  That tester also saw a validator cleared to vote on its old state while it fetched a snapshot. The simulation showed three of four doing so, when the one member that was ahead held none of their later votes. That is dealt with above.
  The same tester's last lead held too: a member saved a fork's list, and after a restart would wait for a height that the real log could not reach without it. A member that votes now passes over any list from beyond its own ledger.
  One that is not voting must still save it, since it cannot tell a fork from a disk of its own that is old.

## Why the rest seemed impossible to close

This argument assumes that validators hear only from each other.

Take two histories. In one, the power fails just after the copies are made, and every other member is dead for good. In the other, the log goes on, and the copies are restored behind a partition.
The restored quorum has the same files and gets the same messages in both, and a clock cannot tell a long outage from either. It must go on in the first, since losing `f` members may halt nothing. So it goes on in the second.
Waiting for every old member would give that promise up, and still fail when all of them are restored. Only state that no copy rolls back, such as a hardware counter, tells the two apart.

A list that cannot be read used to count as none. It is a fault of its own, and `f` dead members beside it are more than the log promises to bear, so such a validator now waits for them: `a_past_quorum_with_old_disks_and_damaged_lists_waits_though_nobody_else_can_reach_it`.
With real programs, three old disks with damaged lists did not vote in two starts, and four current ones went on and mended theirs. It does not wait for more than every member, or one damaged file that all of them share would halt the log.

The 3 s could be longer, at that cost to every power cut. A fork that has begun does not heal by itself: stop those validators, empty their `data`, and [delete their lists](../../docs/operations.md). Members show the list only to sitting members, so a quorum that has wholly left depends on its own list, or on its `seeds`.
  After the two leads were fixed, a tester's three old disks beside a current one caught up within 25 s, and nine kills of three or four validators lost none of 701 transfers.
  The wait for every member at first outlasted the list's repair, which a tester found: `a_member_that_has_mended_its_list_waits_no_longer_for_one_that_is_dead`. Three old disks with empty lists neither voted nor answered in 100 s, nor after a second start.
  Another found that it still did so in a network's first term, whose lists have the height 0: `a_member_that_has_mended_its_list_in_the_first_term_waits_no_longer`.
