# W1: A gift of a whole account cannot be taken, and locks the wallet that tries

**Fixed.**

- **How it showed.** After a stranger's gift of 100 kB, a wallet with 1.59 GB could open no channel, and restarts did not help.
- **Cause.** An account that was filled by a free transfer must pay the fee to be emptied, and takers always asked for the whole balance. That refusal ended
  every round of upkeep, and came before every withdrawal.
- **Fix.** When the whole balance is refused, the taker sends it less the fee, and gives up on a gift that does not cover the fee. Withdrawals no longer wait
  for gifts. Only an outage ends a round of upkeep early: any other failure is kept until the other jobs have run.
- **Tests.** `a_gift_of_a_whole_account_reaches_the_account_that_takes_it`, `a_strangers_small_gift_does_not_lock_a_wallet_out_of_its_own_account`,
  `a_gift_that_validators_keep_turning_away_does_not_stop_upkeep`, and for the command, `a_gift_of_a_whole_account_is_redeemed_less_the_fee`.
  Run again, the stranger's gift is refused as too small, and a download of 600 MB then completes. The command redeems 4.9 GB of the whole account.
- **Cost.** The taker of such a gift pays the transfer's fee, 1 MiB by default.
- **Tries at breaking it.** Read only: a gift that is topped up or taken between the two transfers, and a restart between them. No fault was found.
