# N217: A client that was joining overwrote a key that had appeared meanwhile

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** Two clients with one key's path started together for the first time, each with an invitation of 1 GB. Both connected, on two accounts, and only one key was on disk, so 1 GB was lost for good (3 runs of 3).
  A `wallet restore` that succeeded while a client waited for slow relays was undone in the same way.
- **Cause.** The client looked for a key before it greeted its relays, and wrote its new one afterwards, by a rename over whatever was there. Every other maker of a key also looked first and wrote later, through one draft's name.
- **Fix.** `files::create_key` has a draft of its own, and never replaces a file. A client whose key's name has been taken starts again with that key. A link whose target is missing is now an error, where it was replaced by a new wallet.
- **Tests.** `a_key_that_appears_during_a_join_is_kept_and_gets_the_gift`, `those_who_make_one_key_at_once_all_get_the_key_that_is_on_disk`.
- **Cost.** That client greets its relays twice. A kill while a key is being written can leave a private draft beside it. The key's file system must have hard links or a rename that does not replace.
- **Tries at breaking it.** A tester found a sibling. Of two such clients, the one that had made the key, and whose invitation was spent, set the key aside as unused after the other had put 1 GB on it.
  A client now holds a shared lock on a key that it found, and the maker then leaves it (`a_join_that_fails_leaves_its_key_to_another_client_that_has_found_it`). A key that is set aside is still never deleted.
  The key then stayed in 10 starts of 10, and when its maker was paused while a client or a command funded it.
