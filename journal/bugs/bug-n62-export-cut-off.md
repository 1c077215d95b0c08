# N62: A survivor whose export was cut off takes another's handover on trust

**Fixed.**

- **Found by** following the restart's procedure with kills in the middle.
- **How it showed.** After a killed `validator export`, `found` accepted any handover. And the half-written file kept the export from being run again.
- **Cause.** The note that binds a survivor to its own state ([K14](bug-k14-restart-trusts-one-file.md)) was written last, and the file in place.
- **Fix.** A note that matches no handover is written first. The file gets its name last.
- **Tests.** `a_survivor_whose_export_is_cut_off_takes_no_other_handover_and_can_export_again`.
- **Cost.** A key whose export can never finish takes part in a restart only once its note is deleted by hand.
- **Tries at breaking it.** A tester killed 40 exports at random moments. Each ended with the right file and note, after a second run where one was needed.
  A tester of disks found that a second export, when killed, left the first one's note in force. It no longer does: `a_second_export_that_is_cut_off_does_not_leave_the_first_in_force`.
  Another found that a refused export replaces a good note too, so that the export must be run again.
