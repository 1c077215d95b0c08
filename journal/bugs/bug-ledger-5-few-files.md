# ledger 5: a validator that is short of open files deletes its sound log

**Fixed.**

- **Found by** an outside test.
- **How it showed.** All four were restarted 60 times under `ulimit -n 27`. Their first blocks were then on no disk.
- **Cause.** Commonware reports a folder that it cannot open as a failed read, which passed for damage. Setting the log aside then deleted the last one that was set aside, though its blocks had not been put back.
- **Fix.** The log is neither opened nor set aside unless 96 more files can be opened. The blocks of an earlier damaged log are kept until a salvage has finished.
- **Tests.** `blocks_outlive_any_number_of_alarms_before_they_are_put_back`.
- **Cost.** None.
- **Rejected, and wrong guesses.** Taking every failed read for a refusal by the system. A bad sector gives the same error, and must heal.
