# N180: One failed read costs the only rows of an epoch

**Fixed.**

- **Found by** a tester of the validators.
- **How it showed.** One validator kept old rows, and the rest had pruned them. A read of its file failed with `EIO`. Within 5 s it had written a peer's summary over that sound file, and the rows were gone everywhere.
- **Cause.** A file that could not be read was taken for damaged, and its repair never looked at it again.
- **Fix.** A repair first reads the file again. If that fails too, and peers have only the summary, the file is kept as `N.damaged`. The scrub puts it back if it reads well.
- **Tests.** `one_failed_read_does_not_cost_the_only_rows_of_an_epoch` and `the_only_rows_of_an_epoch_come_back_once_their_file_can_be_read_again`. In the first case, run again, two reads failed, the file was set aside, and its rows were back after a restart.
- **Cost.** After two failed reads the rows answer 410 until the next scrub, at a start or within a day. A file that is really damaged stays until its operator deletes it.
- **Tries at breaking it.** On reading: only the first file of an epoch that is set aside is kept.
  For a tester, `EIO` and `EMFILE` on the only rows, and two starts under `EIO`, lost nothing. The rows came back at the next healthy start.
