# Making 30d6a837 the baseline

**Problem.** 30d6a837 was released, but CI still upgraded from a99c1319, no archive held a network of version 4, and about 75 lines served only older programs.

| What | Decision |
| --- | --- |
| The archive | `version4.tar.xz` has what `version3` has, and an allowance that was taken, a motion that passed, one that waits, a backup, and each witness's file of copies. It is opened with no step, restored from that backup, and exported from the backup and the files. |
| The rolling upgrade | `scripts/try-upgrade` looks at the validators' signals to see whether a switch comes, and otherwise goes on without one. It had never upgraded a witness. Now two of four are upgraded before the validators, and two never. |
| Browsers | The comparison with the installed Chromium and Firefox could fail any commit after an update. It now runs weekly, in a job of its own. The recorded hellos are still compared in every run. |
| `turn_ms`, `audit_ms` and `starter_bps` in a plan | Kept, though the review listed them. Outside checks still write them, and those keys are promised. |
| `ReturnEndedLog` | Refused. It keeps its number. |
