# trails lead: a restore just after a restart does not heal

**Fixed.**

- **Found by** an outside test, on busy cores, and then by CI: `backups_from_before_a_restart_lose_none_of_the_epochs_that_witnesses_have` failed once, after 137 s, and left no output.
- **How it showed.** All four validators were restored from whole backups that predated a restart of the network. They stayed `rolled_back` at height 0, for ever. That test did so in 1 of 17 runs on a busy machine. Its witnesses were at height 9, with `restorable_blocks` of 2, 2, 2 and 6.
- **Cause.** Copies are sealed under a key that follows from the directory's secret, which is a threshold signature. A new log's validators send their parts of it as they start, often before they are connected, and ask again after 0.5, 1.5 and 3.5 s. The first blocks can be final sooner. A validator with no key could seal nothing, and offered the head with no copies. Witnesses cosigned it, since that is also how a block looks that a quorum has had for a while. Blocks come back only in order, so one missing copy made all the later ones useless to a disk from before it. It did not matter how long after the restart the restore came. New members have no key at first either.
- **Fix.** A validator offers witnesses no head until it has the key. The other validators' offers are enough meanwhile.
- **Measured.** Fresh devnets on a busy machine, by their witnesses' `height` less `restorable_blocks`:

  | | Devnets | All four lack early blocks | Two do | One does |
  | --- | --- | --- | --- | --- |
  | Before | 48 | 2 | 1 | 1 |
  | After | 200 | 0 | 0 | 2 |

  One witness may lack them by design: if it comes late, it begins at what a quorum has cosigned.
- **Cost.** A new log's first answers can come up to 2 s later. Copies that were missed before this fix stay missing, so take a backup after the log has begun.
- **Wrong guesses.** That the test's backup, made after a kill, was torn as in trails 3. That the backup lacked the old log's secret: all 248 devnets had saved it by then. That the restore had merely come before any cosignature.
- **Not chosen.** Holding back any head with a block that cannot be sealed. A batch that stays unreadable would then halt the log, whereas the key comes whenever a quorum is up.
- **Test.** `witnesses_give_back_the_blocks_that_came_before_the_key_to_their_copies` drops that signature's parts for the first 8 blocks, and fails without the fix.
- **A changed test.** Afterwards each of the 33 tests in `restart` ran 6 times on a busy machine. One run failed, of `a_restart_loses_nothing_before_or_after_a_change_of_witnesses`. It named other witnesses to a founder that lagged and had no block yet, which rightly refuses to start so. The test now waits for every founder's first block before that change. Its assertions are the same.
