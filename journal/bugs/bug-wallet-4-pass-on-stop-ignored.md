# wallet 4: `pass-on --stop` does not stop a relay that cannot write beside its key

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The command said that earnings stay, and the next 5 GB were sent away.
- **Cause.** Each process took the first folder that it could write. The relay's was in `data`, and its owner's was beside the key. Commands did not know a relay's `data`. A client's swaps could split in the same way.
- **Fix.** A relay or a client chooses, and makes the folder at once if it is in `data`. Commands take that one. What another folder of the key has is copied in, and the later standing order holds. The order is read again after the ledger has answered.
- **Tests.** `commands_and_a_relay_that_cannot_write_beside_its_key_share_one_standing_order`, `a_relay_whose_folder_is_in_its_data_obeys_a_command_that_is_given_only_its_key`.
- **Cost.** One more file, `ordered-at`. A command that is run elsewhere with only `--key` cannot see the relay's folder, and reaches the relay only if that can read what it writes.
- **What failed, and wrong guesses.** Telling the command about `data` is not enough, since it still prefers the folder that it can write. Preferring `data` alone would hide the sales that commands had begun beside the key. The files' own dates cannot say which order is later, since `--rpc` rewrites the same file, and would revive an order that was stopped.
- **What a test of the fix found.** Both cases take a command that is given only `--key`, outside the relay's folder.
  - The relay copied a sale, the command called its own copy off, and the wrong address was paid. The fix had caused that. A sale is now copied only once it cannot be called off, so until then such a command must see it through: `on_anvil_a_sale_is_never_both_called_off_and_copied_to_a_relays_own_folder`.
  - A relay with its own user could not read root's `--stop` (money 3). The folder beside the key now goes to the key's owner, so the relay reads it, and copies its own order there: `a_stop_that_root_gives_by_the_key_alone_can_be_read_by_the_relays_own_user`. An error alone, which was the first fix, left the relay sending. The command still fails, and says where to run it, if it finds neither an order nor the file that a relay leaves in its folder: `a_stop_by_the_key_alone_fails_if_it_finds_neither_an_order_nor_the_relay`.
