# N226: The HTTP proxy writes an error into an early answer

**Open.** If a site answers a plain HTTP request before its content has come, and the answer overflows the application's socket, then stray bytes behind the request put a 400 into the middle of that answer, and a request that is pipelined behind it may never be answered.

- **Found by** a tester of [N211's fix](bug-n211-an-early-answer-loses-its-end.md). It is older than that fix.
- **How it showed.** Answers of 4.0 to 4.4 MB were read 2 s late. With 4 stray bytes behind the content, the application read a 200 of the right length with `HTTP/1.1 400 Bad Request` inside it. With a second request there, it read the first answer whole, and no other in 100 s.
- **Cause.** By the tester's reading: hyper reads the next head while the answer's end is still in its buffer, and writes its refusal ahead of that end.
- **Fix.** None has been tried. Such an answer could close its connection, as one to a chunked request does, if unread input can be kept from turning that close into a reset.
- **Tests.** None yet.
