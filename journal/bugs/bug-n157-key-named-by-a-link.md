# N157: `send-list` pays again if the key is named by a symbolic link

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A list was sent with the key, and then with a link to it. It paid twice.
- **Cause.** The history and the lock were beside the path as it was typed.
- **Fix.** They are kept both beside the link and, where it can be written, beside its target. A copy of a key, or a hard link, is still another key file with a history of its own.
- **Tests.** `a_key_that_is_named_by_a_link_has_the_same_history`, `a_key_that_is_moved_and_leaves_a_link_keeps_its_history`.
- **Cost.** A second write, for a key that is a link.
- **Tries at breaking it.** The first fix kept them beside the target alone. A tester moved a key and left a link in its place, and the list was paid twice.
  With the second, another tester made the target's folder read-only after an unreported payment. Its stale line then overruled the link's, and every equal `send` said "Sent" and paid nothing. The line that has come furthest now counts (`a_stale_line_beside_a_links_target_*`). Nine lists at once by three names paid once. A key that is moved without its history, and named by its new path, has none.
  A later tester ran six lists at once, by chained, folder and sibling links, and each line was paid once. Another found [N183](bug-n183-root-beside-a-linked-key.md) and [N184](bug-n184-gifts-of-a-linked-key.md).
