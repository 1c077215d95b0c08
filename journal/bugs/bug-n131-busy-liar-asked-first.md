# N131: A liar's `Busy` still delays claims by a hedge delay, and a waiting request outgrew its charge

**Fixed.**

- **Found by** the test suite, on the merged fixes.
- **How it showed.** `a_liar_that_says_busy_does_not_hide_that_the_others_are_back` failed in 6 runs of 60, with claims up to 1.4 s late. And a waiting request took 4,160 bytes, where it was charged 4,096.
- **Cause.** Each repeat began with the liar, and waited 0.6 s for its pause before it asked the others. The requests themselves had grown in other fixes.
- **Fix.** Validators whose last word was that they are behind are asked last. A request is charged 4,224 bytes.
- **Tests.** That one, and `a_waiting_request_takes_no_more_memory_than_it_is_charged`. Neither was changed.
- **Cost.** Up to 3% fewer requests can wait at once.
- **Tries at breaking it.** A tester made nine halts, with one validator paused, cut off and empty, or rate-limited. All claims were saved within 0.1 s of the log's moving. No liar was run.
