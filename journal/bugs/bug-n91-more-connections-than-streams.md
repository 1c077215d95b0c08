# N91: A site's 256th connection waits for a stream while other paths are idle

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** It was told of success, and reset after 40 s.
- **Cause.** A session has 256 streams, and a site stayed on its exit whatever that carried.
- **Fix.** A path with 240 connections takes no more while another has room. The site keeps its exit for later ones.
- **Tests.** `connections_to_one_site_beyond_a_sessions_streams_take_another_path`. The first case, run again, held 300 connections, each answered within 1 s.
- **Cost.** Such a site sees two exits at once.
- **Tries at breaking it.** A tester broke it with a burst on a client that had too few paths open: [N125](bug-n125-full-paths-ask-for-no-other.md).
