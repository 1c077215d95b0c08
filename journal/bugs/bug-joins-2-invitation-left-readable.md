# joins 2: An invitation is saved in a file that others can read

**Fixed.**

- **Found by** an outside test.
- **How it showed.** `--invite` added the link, with its gift and relays, to a hand-made `client.toml` of mode 644.
- **Cause.** The fix of links 8 kept that file's permissions along with its comments.
- **Fix.** The file becomes private when an invitation is written to it.
- **Tests.** `a_file_that_a_user_wrote_becomes_private_once_it_has_an_invitation`.
- **What is left.** A mounted file of another user's keeps its mode.
