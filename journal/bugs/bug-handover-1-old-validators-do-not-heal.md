# handover 1: Upgraded witnesses stop c20f3a7e's validators from healing

**Fixed.**

- **Found by** an outside test of the upgrade.
- **How it showed.** The witnesses were upgraded first, as the changelog says. All four validators were then restored from backups, and stayed `rolled_back`, although every witness had the blocks. The runbook led to `--declare-loss`. With calm links they healed, but at one block a round.
- **Cause.** A witness now keeps `f + 1` validators' copies of each block, so that a liar cannot spoil it, and gave them all back. An old validator stops at the first repeat. So it never took a block that had become final through a later one.
- **Fix.** A validator that cannot decode `ReturnCopies` is given only each block's first copy.
- **Rejected.** One copy each whenever the pieces fail. A new validator that is busy would then miss the other copies' notices. Taking turns among the copies, which could pick a large block's first part and leave out the rest.
- **Tests.** `only_a_validator_from_before_protocol_3_is_given_just_one_copy_of_each_block`, and the tester's script on both releases' programs.
- **Cost.** The witness reads its files twice a round for such a validator. As in c20f3a7e, an old validator cannot get past a copy that a liar has spoilt, or a block too large for that release to copy. Starting this release on the same disks heals those.
