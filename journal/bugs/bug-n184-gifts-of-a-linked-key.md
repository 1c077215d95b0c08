# N184: For a key with a link, `wallet history` names a file of gifts that is not there

**Fixed.**

- **Found by** a reviewer of the fix for [N157](bug-n157-key-named-by-a-link.md).
- **How it showed.** A gift was made by a link to a key. By the key's own name, the history listed it, and said that its link was in a file that did not exist.
- **Cause.** The history was kept beside both names, and the gifts beside one.
- **Fix.** Gifts are kept as the history is, and messages name the files that exist.
- **Tests.** `a_gifts_link_is_where_the_history_says_by_either_name_of_a_linked_key`, which runs the programs.
- **Cost.** A second write, for a key that is a link.
- **Tries at breaking it.** A tester read the change, and found nothing.
