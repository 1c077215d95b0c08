# C2: `relay rotate` stops a relay that runs as a service from starting

**Fixed.**

- **How it showed.** After `sudo tollgate relay rotate`, the service failed with `relay.toml: Permission denied`.
- **Cause.** The new file belonged to root, with mode 600.
- **Fix.** What root writes gets the owner of the file that it replaces, or else of its folder. That covers folders, locks and histories too, but never a file that is reached by a link. `rotate` also keeps the file's mode.
- **Tests.** `what_root_writes_in_a_services_folder_belongs_to_the_service`.
- **Cost.** A key that root makes in another user's folder belongs to that user.
- **Tries at breaking it.** Only read, for symbolic and hard links that would give root's files away. Nothing was found.
