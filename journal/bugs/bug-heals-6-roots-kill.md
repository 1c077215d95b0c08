# heals 6: after root's validator is killed, the folder's owner cannot start it

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** The owner's start failed, and blamed the disk.
- **Cause.** Root [takes the engine's folders](bug-known-6-root-writes-through-a-link.md) while it runs, and gives them back only at a clean stop.
- **Fix.** Root leaves them readable. The owner's next start copies them, and exchanges the two in one rename, so no vote is lost.
- **Tests.** `what_root_writes_is_its_owners_again_after_a_kill`. As an expected failure it looked only at the folder's owner, right after the kill, when no process is left to change that. It now starts as the owner, and checks the files and their content too.
- **Cost.** The original stays in `data/engine.root-…` until root deletes it. If root's umask hides its files, the start fails, and says to run `chown`.
- **Rejected.** Having root become the owner, which cannot enter systemd's `/var/lib/private`. A second process to give the folders back, which a power cut kills too.
- **What is left (branches 4).** If the folder's group is not the owner's, she cannot read it, and is told to run `chown`. Letting everyone read it was rejected, since the folder above may be open. Expected to fail: `what_root_writes_is_its_owners_again_after_a_kill_though_the_group_is_roots`.
- **Tried for branches 4.** Holding a folder of root's group in its owner's primary group passed that test, with no ACL. It needs the account database, and came too late to be tested with the rest, so it was left out.
