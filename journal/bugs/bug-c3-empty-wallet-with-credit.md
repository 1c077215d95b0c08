# C3: A client with credit goes on saying "empty wallet"

**Fixed.**

- **How it showed.** A user topped up while her relays were down. 40 s later the status had `credit 1.9 GB` and `empty wallet`, and connections failed at once.
- **Cause.** The trouble was cleared only when a channel was attached.
- **Fix.** It is dropped whenever it is read and the free balance covers what it names. Connections then wait for a path as usual.
- **Tests.** `a_wallet_that_is_topped_up_while_its_exit_is_down_is_not_called_empty`. The first case, run again, passes.
- **Cost.** None.
- **Tries at breaking it.** Only read. Nothing was found.
