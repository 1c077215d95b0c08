# N341: The lab gives a validator more cores than its host has

**Fixed.**

- **Found by** [the first halt at full size](../halt-at-full-size.md).
- **How it showed.** `validator_peak_cores` was 22, on hosts of 8.
- **Cause.** By reading: a busy validator does not answer within 3 s, and so misses readings. All that it had used since its last one was then divided by the 10 s since anybody's last.
- **Fix.** Each reading carries the time at which it was taken, and a validator's use is divided by the time between its own.
- **Tests.** `what_a_validator_used_while_it_missed_readings_is_no_peak`.
- **Cost.** None.
- **Tries at breaking it.** None.
