# N165: A command whose key is a symbolic link dials a two-hop client's exit

**Fixed.**

- **Found by** a tester of the fixes for [N126](bug-n126-running-command-dials-the-exit.md) and [N157](bug-n157-key-named-by-a-link.md).
- **How it showed.** `wallet redeem` ran in a second folder, whose key was a link to a running client's. It dialled her exit, and 5 of her 5 later requests left by that exit.
- **Cause.** The log of dials and the exits' flags were beside the link alone.
- **Fix.** They are beside its target too.
- **Tests.** `a_folder_whose_key_is_a_link_shares_the_dials_and_exits_of_its_target`.
- **Cost.** A third copy, for a key that is a link.
- **Tries at breaking it.** None yet.
