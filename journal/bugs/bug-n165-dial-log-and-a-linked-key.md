# N165: A command whose key is a symbolic link dials a two-hop client's exit

**Fixed** by [one owner for each key](../one-owner.md). Only a key's owner dials, and on Unix it locks the key's own file, so neither `sudo` nor another name gets past it (`no_command_or_second_client_can_dial_beside_a_client_by_any_name_of_its_key`). Two clients' folders that share only a read-only key, and run in turn, are two devices: that is [P8](bug-p8-forgotten-dials.md).

The rest tells how it stood before. If a two-hop client's key is in a read-only folder, a second client of that key with another data folder, or a command in that folder or under `sudo`, can dial the first one's exit, which then learns the user's address.

- **Found by** a tester of the fixes for [N126](bug-n126-running-command-dials-the-exit.md) and [N157](bug-n157-key-named-by-a-link.md).
- **How it showed.** `wallet redeem` ran in a second folder, whose key was a link to a running client's. It dialled her exit, and 5 of her 5 later requests left by that exit.
- **Cause.** The log of dials and the exits' flags were beside the link alone.
- **Fix.** They are beside its target too. A command in a folder where no client has joined dials no relay unless it can log that beside the key's own file.
- **Tests.** `a_folder_whose_key_is_a_link_shares_the_dials_and_exits_of_its_target` and `a_command_in_another_folder_does_not_dial_the_exit_by_any_name_of_a_read_only_key`. Expected to fail, for a second client's folder: `a_link_to_a_link_to_a_read_only_key_spares_the_exit` and `a_second_link_to_a_read_only_key_spares_the_exit`; and for `sudo`, `a_command_that_can_write_where_the_client_could_not_spares_the_exit`.
- **Cost.** A third copy, for a key that is a link. With a key in a read-only folder, a command needs a network file until a client has joined in its data folder.
- **Tries at breaking it.** Found by a tester: with the target in a read-only folder, `wallet redeem` in a second folder only warned and dialled her exit, and 5 of her 5 later requests left by it. That was so with a link to her link (2 runs of 2) and with a second link to the target (1 of 1). With a writable target the exit was spared.
  Such a command is now refused: with real programs and either link it dialled nothing and said why, and it worked in the client's folder and with a network file.
  A tester's command under `sudo` was not refused, since root can write where the client could not, and it dialled her exit in 3 runs of 3. The client then reads that dial, and leaves the exit within 1 s.
  Two clients' folders share nothing that can be written. To refuse them too would stop every client whose key is read-only.
