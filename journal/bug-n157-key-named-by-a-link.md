# N157: `send-list` pays again if the key is named by a symbolic link

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A list was sent with the key, and then with a link to it. It paid twice.
- **Cause.** The history and the lock were beside the path as it was typed.
- **Fix.** They, and the file of gifts, are beside the link's target. A copy of a key, or a hard link, is still another key file with a history of its own.
- **Tests.** `a_key_that_is_named_by_a_link_has_the_same_history`.
- **Cost.** A key whose real folder cannot be written cannot pay through a link from one that can.
- **Tries at breaking it.** None yet.
