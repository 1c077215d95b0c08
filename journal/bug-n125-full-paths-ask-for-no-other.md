# N125: Connections wait on full paths when another could be built

**Open.** A burst of more connections than the open paths have streams (256 each) leaves the rest waiting, to be reset after 40 s, though another path could carry them.

- **Found by** a tester of the fix for [N91](bug-n91-more-connections-than-streams.md).
- **How it showed.** A client with one path open was given 300 connections. 45 were told of success and reset after 40 s, while a second path opened and stayed idle. With three paths open beforehand, 600 of 600 held.
- **Cause.** `Pool::assign` falls back to a full path, which does not ask for another, and a connection that is waiting for a stream does not move.
- **Fix.** None was tried. The connection should wait for a path with room, and the plan should build one. That changes when channels are bought, so it needs a limit and a sweep of the simulation.
- **Tests.** `connections_beyond_the_streams_of_the_open_paths_get_another_path` is expected to fail.
- **Cost.** None yet.
- **Tries at breaking it.** There is no fix to break.
