# N32: A validator that missed an epoch cannot get its certificate without a quorum

**Fixed.**

- **How it showed.** Two survivors at the same height exported different handovers. With [K14's fix](bug-k14-restart-trusts-one-file.md) they could then never have restarted the network together.
- **Cause.** A validator that executed an epoch late asked only for signatures, and no quorum was left to give them. So its handover had the epoch as uncertified, and the other's did not.
- **Fix.** After 10 s it also asks its peers' files for the certificate.
- **Tests.** `a_survivor_takes_no_handover_on_trust_and_comes_to_the_same_by_fetching_blocks` showed it by chance. Its first survivor now always misses an epoch.
- **Cost.** None.
- **Tries at breaking it.** By reading only. A fetched certificate is verified, and must be of the summary that this validator worked out itself, so a liar can only waste a turn. Survivors that run together for under 10 s still differ; the procedure says a minute.
  The changed test is stricter: it always misses an epoch, and still requires equal digests. Its new wait, for both to have the same epochs' files, would time out without the fix.
