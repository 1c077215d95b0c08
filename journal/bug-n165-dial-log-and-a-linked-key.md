# N165: A command whose key is a symbolic link dials a two-hop client's exit

**Partly fixed.** If a two-hop client's key is a symbolic link into a read-only folder, a command that has another data folder and names that key by another link, or by its target, can dial the client's exit, which then learns the user's address.

- **Found by** a tester of the fixes for [N126](bug-n126-running-command-dials-the-exit.md) and [N157](bug-n157-key-named-by-a-link.md).
- **How it showed.** `wallet redeem` ran in a second folder, whose key was a link to a running client's. It dialled her exit, and 5 of her 5 later requests left by that exit.
- **Cause.** The log of dials and the exits' flags were beside the link alone.
- **Fix.** They are beside its target too.
- **Tests.** `a_folder_whose_key_is_a_link_shares_the_dials_and_exits_of_its_target`. Expected to fail: `a_link_to_a_link_to_a_read_only_key_spares_the_exit` and `a_second_link_to_a_read_only_key_spares_the_exit`.
- **Cost.** A third copy, for a key that is a link.
- **Tries at breaking it.** Found by a tester: with the target in a read-only folder, `wallet redeem` in a second folder only warned and dialled her exit, and 5 of her 5 later requests left by it. That was so with a link to her link (2 runs of 2) and with a second link to the target (1 of 1). With a writable target the exit was spared.
  `files::beside` skips the links in the middle of a chain, and two direct links share nothing that can be written. No fix has been tried: that function also places a key's history and its lock.
