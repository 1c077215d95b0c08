# runbook leads: Few open files, and a relay that is started after it has unstaked

**Open** for the first. The second is as designed.

Both were found by an outside test's reading.

## A validator allows 256 connections however few files it may open

- **How it showed.** One validator of four ran under a hard limit, with idle callers on its ports for 14 s.

  | Limit | Ports | Most files open | Result |
  | ---: | --- | ---: | --- |
  | 2,048 | Both | 850 | It ran on |
  | 1,024 | Both | 858 | It ran on |
  | 512 | Public | 354 | It ran on |
  | 256 | Public | | It stopped, with "Too many open files" |

- **Cause.** The public port takes at least 256 connections, and the validators' port 512 that have given no password, whatever the limit. The validator raises its soft limit, so only a hard limit under about 1,000 is too low. The service file sets 262,144.
- **Not tried,** for lack of time. The simplest fix is to refuse to start under 1,024 files. Shrinking both ports' limits, as a relay does, would keep such a validator running.
- **Expected to fail:** `a_validator_that_may_open_only_400_files_keeps_some_for_its_disk`.

## A relay that has unstaked bonds again when it is started

Starting a relay is the documented way to bond it, and one that has left says "Starting it again would bond the stake again." But the guide said only to stop it, and a reboot starts a service that was only stopped. The guide now says to disable the service too. This was read, not run, and the code is unchanged.
