# N163: A wallet command that is run as root stops a service's page from giving credit

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** After one `sudo tollgate wallet history`, "Invite a friend" failed for good with "wallet.lock: Permission denied".
- **Cause.** A lock was the one kind of file that did not take its folder's owner.
- **Fix.** It does.
- **Tests.** `what_root_writes_in_a_services_folder_belongs_to_the_service` has a lock too.
- **Cost.** None.
- **Tries at breaking it.** A tester ran seven commands and a killed client as root, and none left a file of root's.
