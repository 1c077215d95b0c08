# N113: `wallet history` lists another network's channels

**Fixed.**

- **Found by** a tester of the fix for [N75](bug-n75-another-networks-payments.md).
- **How it showed.** With `--network` naming a second network, it listed the first one's channels, dated by the second one's clock.
- **Cause.** Channels come from the wallet's record, whose network was not checked.
- **Fix.** `Wallet::saved_channels` gives none for another genesis.
- **Tests.** `a_folders_channels_are_not_listed_for_another_network`.
- **Cost.** After a network's restart, channels are listed only once the client has run on it.
- **Tries at breaking it.** The tester's cases, run again by its fixer.
  A tester read it.
