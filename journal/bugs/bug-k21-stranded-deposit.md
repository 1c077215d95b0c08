# K21: A lost copy's deposit stays in an account that the survivor has finished with

**Fixed.**

- **How it showed.** 1,048,576 was still stranded after a restart and 36 epochs.
- **Cause.** The survivor saw that the deposit's note was spent, and recovered. But only an explicit restore read closed channels' accounts again.
- **Fix.** Every recovery reads the accounts of the channels that have ended since the record was last up to date.
- **Tests.** `a_surviving_copy_finds_what_a_lost_one_paid_into_an_emptied_account_by_itself`.
- **Cost.** A recovery also shows that those closed channels have one owner.
- **Tries at breaking it.** Read only: the channels that a recovery reads again cover every generation since the record was up to date. No fault was found.
