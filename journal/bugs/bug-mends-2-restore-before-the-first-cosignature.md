# mends 2: a restore before a restarted log's first cosignature stays `rolled_back`

**It halts, and [a second restart](../recovery.md) loses nothing.** The rest is from before that. Nothing confirmed in the new log is at stake.

- **Found by** an outside test of the fix for [the trails lead](bug-trails-lead-restore-just-after-a-restart.md), whose entry lists this cause as a wrong guess. It was wrong for that failure, but can happen.
- **How it showed.** The validators ran a restarted log's first blocks, no witness cosigned one, and all were restored from backups that predate the restart. They stayed `rolled_back` at 0 of 1. `--resume-at 0` does nothing, and a new first-start note is refused, with the false reason that the validator has run on the old network. `export --declare-loss` works, so a second restart should be the way out. That was not run.
- **Cause.** The first block uses up the first-start note, cosigned or not. With no note, a validator knows that block 1 exists, and waits for it.
- **No fix was tried.** Both candidates loosen the guard against a second log, and there was no time to test that.
  - Keep the note until a block is cosigned. A founder that has voted could then begin again with an empty disk, and for ever if it stops before it sees a cosignature.
  - Begin again once a quorum of witnesses has testified to nothing. Witnesses that lost their disks with the validators say the same of a log that has confirmed payments.
- **The suite cannot meet it.** Each test that restores validators after a restart first has a payment confirmed on the new log, which takes a cosignature if it has witnesses. One test empties the new log's folders on purpose, and expects the wait.
- **Test.** Expected to fail: `founders_begin_again_if_every_member_is_empty_and_the_witnesses_have_cosigned_nothing`. It shows the standing's verdict alone. A fix must also tell a missing note from a certified block 1, which that test's facts do not.
