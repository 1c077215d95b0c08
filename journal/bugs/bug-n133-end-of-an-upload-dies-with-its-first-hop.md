# N133: The end of an upload is cut when its first hop dies

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** Two hops, and a site that had ended its own side and read 64 kB/s. The application sent 700 kB and saw a clean end. The first hop was killed, and the site was reset at about 600 kB, though a spare first hop was funded.
- **Cause.** [N68](bug-n68-session-closed-under-an-upload.md) kept such a session from being closed as idle. But only a session with connections was moved to another way, and any other was closed with its first hop.
- **Fix.** A session whose exit is still passing an upload on counts as in use wherever one with connections does (`paths/reroute.rs`).
- **Tests.** `the_end_of_an_upload_outlives_its_first_hop`. In the first case, run again, all 3 uploads arrived whole after the kill.
- **Cost.** After an upload was reset, an idle session may be moved, or kept, for up to 80 s.
- **Tries at breaking it.** The simulation broke a first version in a tenth of its seeds: first hops have a backlog too, and one that was moved became an exit that knew the address. `a_first_hop_with_a_backlog_is_not_moved_behind_another` is for that.
  A tester's ends of uploads survived a killed, stopped, paused or reset first hop, unless only the FIN was outstanding.
