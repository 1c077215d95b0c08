# eras 1: settled epochs get another certificate after a restore

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Every validator was restored from before a change of keys, and the witnesses gave the blocks back. Six epochs then had the new `era` and another `certificate`, with the same roots.
- **Cause.** Certificates are made beside the log, so the copies lacked them. A replay signs nothing until it reaches what the witnesses have cosigned, and by then the key has changed.
- **Fix.** An epoch's certificate goes in the copies of the next 8 blocks. A validator that has signed an epoch of an earlier era prefers an older certificate from a witness or from any peer. Before, it took the first peer's, of whatever era.
- **Tests.** `epochs_keep_their_certificates_when_every_disk_is_restored_from_an_earlier_era`.
- **Cost.** A few kilobytes an epoch to each witness. Copies that an earlier release made have no certificates.
- **What failed, and wrong guesses.** Signing again with the old key would give the same bytes, but needs the old quorum, which may have left. Pausing the replay at the end of the era would deadlock, since witnesses cosign only their newest head.
