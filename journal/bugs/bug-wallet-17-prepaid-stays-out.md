# wallet 17: Prepaid credit does not come back in minutes after a stop

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A stopped client's deposit was still out after 30 epochs, even after `wallet collect`. When it returned, 19 kB stayed in the purse.
- **Cause.** A stop keeps channels open, only a relay can close one early, and no command asked. Renewals had odd prices, and a refund moves only whole notes.
- **Fix.** With no client running, `collect` has the relays close its channels, and waits up to an epoch for the change. A relay that was never dialled is reached through one that was. A renewal's price is a multiple of the smallest note.
- **Tests.** `a_stopped_clients_deposits_come_back_at_once_and_its_exit_is_not_dialled_for_that`, `a_renewal_at_an_odd_price_leaves_nothing_that_cannot_be_collected`. The first replaces an expected failure that had no running relay, and so could never pass.
- **Cost.** Such a `collect` takes a few minutes, and the next start pays for new channels.
- **Rejected, and wrong guesses.** Closing at every stop would cost those fees at each start, and a client could not start during a halt. Letting the payer close through the ledger would not be quick, since the relay has a day to claim. Starting a whole client for `collect` could buy passes and channels.
