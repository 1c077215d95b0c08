# N65: A spent channel shuts the next with what cancelled downloads left

**Fixed.**

- **Found by** the simulation, seed 185, once its users cancelled downloads.
- **How it showed.** `Hang`. With no ledger, a user spent one of three channels at a relay. That relay then sent nothing for 90 s, though 18 MB were prepaid there.
- **Cause.** A session's channels pool their credit windows, and cancelled downloads had filled the pool. The spent channel took its window away and left its debt, which was then more than the client may pay for. Only debt from earlier sessions was written off.
- **Fix.** The spent channel's fee also makes up for the debt of the session's own ended streams. That may only be in flight, so it is written off once streams have been short of credit for 1.5 s.
- **Tests.** `a_channel_that_is_spent_does_not_shut_the_next_with_what_cancelled_streams_left`.
- **Cost.** A relay may lose one opening fee's worth to each spent channel. A cheat could already take that by reconnecting.
- **Tries at breaking it.** By reading, two channels whose windows have both grown to the whole pipe still lose more than a fee's worth of window when one is spent.
  A tester ran 20 and 60 cancellations across a channel's end in a halt. They did not stall before the fix either, so it was in effect only read.
