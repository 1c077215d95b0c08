# N183: One command under `sudo` locks a service out, if its key is in a folder of root's

**Fixed.**

- **Found by** a reviewer of the fixes for [N157](bug-n157-key-named-by-a-link.md) and [N165](bug-n165-dial-log-and-a-linked-key.md).
- **How it showed.** A service's key was a link into a folder of root's. After `sudo tollgate wallet balance` its client no longer started: `wallet.dialled: Permission denied`. After `sudo tollgate wallet gift` all of its payments failed.
- **Cause.** What root writes goes to the folder's owner, which was root.
- **Fix.** The history, the gifts, the log of dials and their locks go to the key's owner. One that cannot be read still stops the client or the payment, and is named: without it a list could be paid twice, or an exit be one that was dialled.
- **Tests.** `what_root_writes_beside_a_services_key_belongs_to_the_service`. In the reviewer's case the client starts and carries a download.
- **Cost.** A file is root's for a moment after it is made, and stays so until root's next write if the command is killed just then.
- **Tries at breaking it.** A tester's key was in a folder of a third user, who was given the files first and kept them. They now go on to the key's owner (`what_root_writes_beside_a_services_key_does_not_go_*`).
