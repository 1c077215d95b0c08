# N88: An application that is blocked in a write is never told that its site has gone

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A site sent a large answer to an application that was still uploading, and then reset. The write was still blocked 126 s later, in 4 runs of 4.
- **Cause.** The error comes after the last of the answer, and the application reads nothing until its upload has been taken.
- **Fix.** A connection is reset once its application has taken none of the download for 80 s, while none of its upload was taken either (`proxy/deadlock.rs`). Since N121, that also takes the exit's word that the site has gone.
- **Tests.** `an_application_that_only_writes_learns_that_its_site_has_gone`, through SOCKS and as a plain request. In the first case, run again, the reset came after 80 s through SOCKS and 78 s through `CONNECT`.
- **Cost.** The news takes 80 s, where TCP brings it at once. An application that pauses its reading for that long gets an error, and not the rest of its answer, if it has written bytes that cannot be passed on.
- **Tries at breaking it.** A tester broke it with applications that read slowly, which it reset: [N121](bug-n121-slow-reader-taken-for-deadlocked.md).
