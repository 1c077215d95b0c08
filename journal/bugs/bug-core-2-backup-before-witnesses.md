# core 2: backups from before the witnesses' appointment fork the ledger

**Fixed.**

- **Found by** an outside test.
- **Cause.** Testimony was refused unless the restored disk knew its sender. Operator 3 is the same bug.
- **Fix.** A validator that has not rejoined checks and keeps the certificates of any caller. Only known callers count towards those that it must hear.
- **Tests.** `witnesses_that_were_appointed_after_the_backup_keep_old_disks_from_forking`.
- **Cost.** A stranger can make a starting validator check a certificate.
- **What failed.** That test at first passed without the fix too. It restored the disks, and left the configurations that name the witnesses.
