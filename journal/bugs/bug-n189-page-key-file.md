# N189: The key in `data/page.key` does not open the page

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A script that sent the file's content as the key was sent to the read-only page, and its gift was not taken.
- **Cause.** The file had 64 digits, and the key was the first 32.
- **Fix.** The file has the key.
- **Tests.** `a_key_that_was_overheard_while_the_client_was_off_*` requires that they are equal, and the tests that post the page's forms use the whole file.
- **Cost.** None. A script that takes the first 32 digits still works.
- **Tries at breaking it.** A tester's script redeemed a gift with `page.key`.
