# heals 6: after root's validator is killed, the folder's owner cannot start it

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The owner's start failed, and blamed the disk.
- **Cause.** Root [takes the engine's folders](bug-known-6-root-writes-through-a-link.md) while it runs, and gives them back only at a clean stop.
- **Fix.** Root leaves them readable. The owner's next start copies them, and exchanges the two in one rename, so no vote is lost.
- **Tests.** `what_root_writes_is_its_owners_again_after_a_kill`. As an expected failure it looked only at the folder's owner, right after the kill, when no process is left to change that. It now starts as the owner, and checks the files and their content too.
- **Cost.** The original stays in `data/engine.root-…` until root deletes it. If root's umask hides its files, the start fails, and says to run `chown`.
- **Rejected.** Having root become the owner, which cannot enter systemd's `/var/lib/private`. A second process to give the folders back, which a power cut kills too.
- **branches 4.** If the folder's group was root's, as `chown USER` leaves it, the owner could not read it. Root now holds such a folder in the owner's primary group, from the account database, and gives the old group back at a clean stop. Letting everyone read it was rejected, since the folder above may be open. Test: `what_root_writes_is_its_owners_again_after_a_kill_though_the_group_is_roots`.
- **What is left.** An owner with no account, or a folder in some third group that she is not in, is still told to run `chown`.
