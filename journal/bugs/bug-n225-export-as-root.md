# N225: An export by root leaves files that the validator cannot read

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** After `sudo tollgate validator export` under a umask of 077, both survivors stopped at their next start with `data/notes/4-8: Permission denied`.
- **Cause.** Files that a validator appends to, and the handover, did not take their folder's owner, as [other files](bug-n163-lock-left-by-root.md) do.
- **Fix.** They do. The handover takes the owner of the data folder.
- **Tests.** `what_root_writes_in_a_validators_folder_belongs_to_the_validator`. In the first case, run again, the survivor started.
- **Cost.** A few more system calls for each new file.
- **Tries at breaking it.** After a tester's export as root under umask 077, the restarted network ran and verified.
