# stops 9: An exit that never confirms an upload holds a stop for ever

- **Found by** a review of the code.
- **How it showed.** It was found by reading. In a simulation the stop was still waiting after 2 hours.
- **Cause.** Only the exit had a limit on a closed upload.
- **Fix.** A stop gives up, and counts, an upload of which nothing has been passed on for an hour and 5 s. By then an honest exit has given its site up.
- **Tests.** `an_exit_that_never_confirms_an_upload_does_not_hold_a_stop_for_ever`.
- **Cost.** The last of an upload must leave the exit's socket within that hour.
