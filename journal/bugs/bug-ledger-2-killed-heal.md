# ledger 2: a restart during a heal gives settled epochs other certificates

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Validators were restored from an earlier era, and restarted while witnesses gave the blocks back. 23 epochs then had another `era` and `certificate`.
- **Cause.** [The fix of eras 1](bug-eras-1-epoch-certified-twice.md) kept the returned certificates in memory, and the returned blocks on disk.
- **Fix.** The certificates go to `committee/notices` before their blocks go to the log. The file is deleted once a later epoch has settled.
- **Tests.** `epochs_keep_their_certificates_though_restored_validators_are_killed_as_they_heal`.
- **Cost.** One write for each run of copies that has a new certificate.
