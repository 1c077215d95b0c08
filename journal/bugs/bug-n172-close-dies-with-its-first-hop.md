# N172: The close of an upload dies with its first hop

**Fixed.**

- **Found by** a tester of the data plane's fixes.
- **How it showed.** Two hops, a site that had ended its own side, and every byte acknowledged. The first hop was paused, the application closed, and the first hop was killed. The site got a reset 75 s later, and no clean end.
- **Cause.** [N133's fix](bug-n133-end-of-an-upload-dies-with-its-first-hop.md) keeps a session that has a backlog, and a stream's end is no part of the backlog.
- **Fix.** A session also counts as uploading from the end of an upload until a later ping is answered.
- **Tests.** `a_close_with_no_bytes_before_it_outlives_its_first_hop` and `the_end_of_an_upload_is_unconfirmed_until_a_later_ping_is_answered`. In the first case, run again, the site got a clean end 3 times of 3.
- **Cost.** A close brings a ping about a second later, as a write does, and the session is kept until the pong.
- **Tries at breaking it.** On reading: a ping can overtake an upload that waits for its window, so a first hop that died exactly between the frame with the last bytes and the one with the end could still lose that end.
  `a_ping_that_overtakes_an_upload_does_not_confirm_its_end` showed the early confirmation; the loss was not tried on real programs. An end that had a backlog before it now needs a ping that follows the backlog's last acknowledgement.
  A tester ran 1,512 flows while first hops were cut off or reset, and another 78 uploads that were closed around such a cut, after the last change. All ended whole.
