# N66: Requests wait behind uploads in a slow first hop

**Fixed.**

- **Found by** the simulation, seed 180, once its users uploaded to sites that stop reading.
- **How it showed.** `Stall`, for 34 s. A two-hop user began 5 uploads through a slow first hop, and her requests were answered 30 s late.
- **Cause.** That of [N36](bug-n36-silent-beside-busy-streams.md), in the other direction. Each upload may have 128 KiB on its way, and all of it stands before later requests and pings in the session's one byte stream.
- **Fix.** A client keeps the same window on a leg through a first hop (`transport/src/upload_turns.rs`). Each waiting stream may send one frame whenever there is room. A relay acknowledges, after 0.3 s, bytes that no site takes.
- **Tests.** `a_request_does_not_wait_behind_uploads_in_a_slow_first_hop` counts the bytes ahead of an answer.
- **Cost.** A two-hop upload has a slow start of its own, also after each pause. While the window is full, a request waits for the next acknowledgement.
- **Tries at breaking it.** A tester found that 100 uploads made the wait longer than before ([N117](bug-n117-request-behind-many-uploads.md)).
