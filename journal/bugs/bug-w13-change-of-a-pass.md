# W13: The change of every pass is left behind

**Fixed.**

- **How it showed.** Under a `pass_fee` of 20 MiB, a pass cost 64 MiB.
- **Cause.** The ledger pays the change to the pass's key, and the wallet recorded no one-time account for it.
- **Fix.** It records one, for the whole notes in the change. A pass whose answer came too late is no longer taken for an emptied account, which started a
  needless recovery.
- **Tests.** `the_change_of_a_pass_comes_back`.
- **Cost.** One withdrawal for each pass that has change.
- **Tries at breaking it.** Read only: a repeated purchase, and a recovery that finds the pass's account. No fault was found.
