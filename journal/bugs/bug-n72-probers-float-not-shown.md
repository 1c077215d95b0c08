# N72: A prober's notes and channels are left out of its balance, and stranded when it leaves

**Fixed.**

- **Found by** a tester of the operator's tools.
- **How it showed.** A prober left as its guide said. `wallet balance` in its folder gave a total "in all" that was 266 MB short, `wallet restore` there found nothing, and no command brought that credit to its account.
- **Cause.** Wallet commands knew only of a client's data folder. And nothing took a stock of notes back to the account.
- **Fix.** In a prober's folder, `balance` and `restore` use its data. `wallet collect` there moves a stopped prober's notes and change to its account, and says how much is still locked. A key that is named without its folder gives a total "besides any notes and channels". The guide says to stop only once the stake is back, so that the last probes are disclosed.
- **Tests.** `a_stopped_probers_notes_and_channels_are_counted_and_its_notes_come_back_to_its_account`.
- **Cost.** `wallet balance` in a prober's folder can now fail as a client's does, while its data is behind. An open channel must expire before it can be collected, and a marker must outlive its generation.
- **Tries at breaking it.** The tester's case, run again by its fixer.
  A tester ran stopped, killed and wiped probers, and killed `collect` 18 times. Everything reached the account.
