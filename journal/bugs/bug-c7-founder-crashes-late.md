# C7: A founder that crashes late waits an hour, with false advice

**Fixed.**

- **How it showed.** The other three had finished and gone. The fourth was told to check that they were running, and once that it was waiting for itself.
- **Cause.** Somebody must speak last, so one founder can always miss the end. It loses nothing by that, since its key opens its shares from the public files, but nothing said so.
- **Fix.** As soon as it waits, and again if it gives up, it says to copy a finished founder's two files. It never names itself.
- **Tests.** `a_founder_that_restarts_after_the_others_have_finished_does_not_wait_for_itself`, which also opens the shares from a copy, and `a_founder_left_alone_says_whom_it_waited_for_and_writes_nothing`.
- **Cost.** None.
- **Tries at breaking it.** Read only, and nothing was found.
