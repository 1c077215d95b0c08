# N160: A second start replaces the running client's `page.key`

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A second client in the same folder was refused, but scripts could no longer act on the first one's page.
- **Cause.** The key was written before the wallet's folder was locked.
- **Fix.** The page takes a lock of its own before it writes the key.
- **Tests.** `a_second_start_in_the_same_folder_leaves_the_first_ones_key`.
- **Cost.** One more file, `page.lock`.
- **Tries at breaking it.** A tester's first case and three variants left the key alone.
