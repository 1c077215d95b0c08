# N68: A client closes a session whose exit is still passing an upload on

**Fixed.**

- **Found by** a tester of the client.
- **How it showed.** A site shut its sending side first, and read at 300 kB/s. The application sent 1.5 MB and saw a clean end. The exit began to drain, and the site was reset at about 790 kB, in 6 runs of 7.
- **Cause.** A connection is over for the client once its application has written all and read the site's end. The session then counted as idle, so the client closed it, and the exit dropped what it held.
- **Fix.** A session is not closed as idle while its exit has yet to pass on part of an upload, unless that has not moved for 80 s. An exit gives up on a site after 75 s.
- **Tests.** `a_session_with_no_connection_is_kept_while_its_exit_passes_an_upload_on`. The case above then arrived whole in 4 runs of 4.
- **Cost.** After an upload was reset, a session that is no longer wanted stays for up to 80 s more.
- **Tries at breaking it.** If the client is stopped or the exit dies in that time, the site gets a reset and the application, which has gone, cannot be told. The same holds for TCP.
  A tester's uploads arrived whole under drains, resets, a killed first hop and a pause of 12 s. With the exit paused for 25 s some were cut, with or without a half-close.
  The stop was tried later, with 700 kB for a site that had ended its side and read 64 or 300 kB/s. The site was reset at about 160 kB, and the application had seen only the site's own end. With a site that had not ended its side, both were reset. No site saw a clean end of a cut upload.
  That is [N202](bug-n202-a-stop-cuts-an-answered-upload.md).
