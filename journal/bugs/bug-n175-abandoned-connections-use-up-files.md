# N175: A hung site uses up a client's open files for good

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** A client had the usual limit of 1,024 files. An application gave up on a hung site about 1,000 times. The proxies and the page then accepted nothing for the minutes watched, and the wallet could not be saved.
- **Cause.** Each such connection keeps its socket. [N134's fix](bug-n134-streams-that-only-sites-keep-open.md) resets them only for a connection that has been accepted and finds every path full, and the files ran out first.
- **Fix.** A proxy raises the limit to 16,384 files, if it may. When it has no file left, or has 4,096 connections, it resets such connections on any path: all that have been silent for 60 s, or else one every 5 s.
- **Tests.** `a_connection_that_only_its_site_keeps_open_gives_way_when_no_file_is_left`. In the first case, run again, a healthy site answered at once after 1,300 requests. With a hard limit of 1,024, one request timed out after 3 s, and the next 4 were answered.
- **Cost.** That of N134, also while a proxy is full. Under a hard limit that low, files cannot be saved until sockets are freed.
- **Tries at breaking it.** At the limit on files, with 4,150 connections of three kinds, a tester's healthy sites answered, though a download paused for about 20 s. Under a hard limit of 200 files, a pipelined request takes over the socket that a reset should free, and that pause was over 60 s in 3 runs. All recovered unaided. That is [N203](bug-n203-a-pipelined-request-keeps-its-socket.md).
