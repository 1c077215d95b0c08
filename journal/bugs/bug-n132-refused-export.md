# N132: A refused export makes a survivor refuse its own handover

**Fixed.**

- **Found by** a tester of the fix for [N62](bug-n62-export-cut-off.md).
- **How it showed.** After a good export, a second was refused, since the data folder was in use or of another format. `found` then called the first handover false.
- **Cause.** An export voids the note beside the key before it opens anything, so that a kill cannot leave an older export in force. A refusal left it void too.
- **Fix.** A refusal puts the earlier note back. That is right only if the validator has had no block since, so a start now voids the note: see [N135](bug-n135-export-overtaken.md).
- **Tests.** `a_refused_export_leaves_the_last_in_force_unless_the_validator_has_run_since`.
- **Cost.** A survivor that is started after its export must export again, even if it got no block.
- **Tries at breaking it.** A tester began a start and a refused export together, and in 6 tries of 1,072 the export put back a note that the start had voided. A refused export now leaves that note alone, and a good one writes it under the folder's lock (`a_refused_export_does_not_write_the_note_of_the_last`). That race was not run again.
  A later tester raced an export against two starts 60 times, and no validator ran with its export still in force.
