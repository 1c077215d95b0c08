# J56: A recovery never ends if an era lasts only two questions

**Fixed.**

- **Found by** a reading of this journal.
- **Cause.** An answer is not believed if its era has ended by the time that it is checked. That failed the whole call, and a purse's check is two questions in a row, so it always began again at the first.
- **Fix.** The uplink asks that one question again, if it has learnt of a new era meanwhile. The recovery then takes 19 questions' time. At an ordinary change of era, too, an overtaken request no longer fails.
- **Tests.** `a_recovery_finishes_though_an_era_lasts_only_two_questions`.
- **Cost.** None.
- **Rejected, and wrong guesses.** We had taken the rule about ended eras for the cause, and so thought that only believing retired keys could help. The log of questions showed that most answers were believed, and that one pair was repeated for ever.
