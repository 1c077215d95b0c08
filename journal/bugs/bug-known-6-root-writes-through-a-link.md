# known 6: A command run as root writes through a planted link

**Fixed.**

- **Found by** an outside test. It is also review 2.
- **How it showed.** A service linked `relay.toml.draft` to a file of root's. `sudo tollgate relay rotate` overwrote that file, and made it writable by all.
- **Cause.** Drafts, appends and locks each opened a name in their own way, and all followed links. The mode was set by name, after the rename.
- **Fix.** Root looks a path up one name at a time, and follows a user's link only to what that user owns (`platform/src/links.rs`). Every write in `files` goes through that. A draft is always a new file, and its mode is set on the descriptor. Locks use `flock`, which should also close review 5 (Android); that has not run on Android.
- **Tests.** `what_root_writes_never_goes_through_a_link_that_a_service_has_planted`.
- **Cost.** Two system calls for each name in a path, for root only. Root needs `/proc` to write in another user's folder.
- **Rejected.** `O_NOFOLLOW` alone, which leaves a linked `data` folder open. Acting as the folder's owner with `setfsuid`, which fails for a folder of root's inside a user's home.
- **Validators and witnesses.** Their appends, renames and deletions, and the upgrade's, go through `files` too. Commonware opens the engine's files by name, so a start, an export and an upgrade first look through the whole data folder for such a link. Tests: `what_root_writes_or_deletes_never_goes_through_a_link_that_the_validator_has_planted`, `what_root_writes_in_a_start_or_an_export_is_refused_if_the_validator_has_planted_a_link`.
- **A running engine.** A link could still be planted after that look. Root now takes the engine's folders from their owner before it reads their names, reaches them through a descriptor, and gives them back as it stops. After a kill [the owner copies them](bug-heals-6-roots-kill.md). `setfsuid` on the engine's threads was rejected, since threads that they start for the rest of the validator would inherit it. Test: `what_root_writes_in_a_running_engine_is_in_a_folder_where_no_link_can_be_planted`.
