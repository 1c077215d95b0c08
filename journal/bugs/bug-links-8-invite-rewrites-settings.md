# links 8: `--invite` and `--network` rewrite a hand-kept `client.toml`

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Comments were erased, a symbolic link was replaced, and a mounted file made the client exit. After `--network FILE`, every start failed once that download was deleted.
- **Cause.** The whole parsed configuration was written again, by a rename.
- **Fix.** Only `invite` and `network` are edited, by the code that edits `relay.toml`. `files::rewrite` now follows a link, and overwrites a mount point, which also mends the relay's page. A file that cannot be written costs a warning, since the data folder has the relays. A client that has joined goes on without a remembered network file that is gone.
- **Tests.** `a_newer_invitation_changes_one_line_of_a_linked_settings_file`, `a_client_whose_settings_cannot_be_written_starts_with_a_newer_invitation`, `a_network_file_that_was_given_once_may_be_deleted`, `what_root_writes_to_a_settings_file_that_a_container_mounts_is_kept`.
- **Cost.** Overwriting a mounted file is not atomic. Until it is done, the whole new text is beside it as a draft.
- **Rejected.** Copying the network file into the folder. Whoever keeps the original up to date would then be ignored.
