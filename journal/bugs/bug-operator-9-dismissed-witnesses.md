# operator 9: dismissed witnesses halt the ledger when appointed again, and vouch for old disks

**Fixed.**

- **Found by** an outside test (the halt, also manual 1.27), and by reading (the fork).
- **How it showed.** Witnesses that were dismissed and appointed again said that the log did not lead on from their heads. And validators that were restored from before a dismissal got the blocks up to it from the old witnesses, took that for the end of the log, and voted.
- **Cause.** Nobody told a witness of its dismissal. Its head stayed at the last block that named it, and validators keep no links from before their snapshot.
- **Fix.** A certified head that does not name a witness *releases* it, and needs no link to its own. Validators give one to a caller whose head names it when theirs does not. A witness that was away gets the last head before its new appointment. Neither is given if its head is known to be on another log.
- **Tests.** `dismissed_witnesses_do_not_vouch_for_disks_from_before_their_dismissal`, `dismissed_witnesses_cosign_when_they_are_appointed_again_even_if_they_were_away`.
- **Cost.** A stranger can make a running validator check one certificate, as `Head` already allows. Witnesses must run this release to take an unlinked head.
- **What failed, and wrong guesses.** Keeping every link would take 40 GB a year. Keeping the links around each change does not reach a witness that died long before it. Linking by epochs' roots misses a fork within an epoch.
- **What is left.** If a quorum of the dismissed witnesses was away from before the dismissal until after the restore, only relays, probers and the new witnesses can object, within 60 s.
