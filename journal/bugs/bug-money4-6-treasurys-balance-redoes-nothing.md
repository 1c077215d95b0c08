# money4 6: A treasury's `wallet balance` does not make a lost revocation again

**Fixed.**

- **Found by** an outside test of 30d6a837.
- **How it showed.** After a declared loss the giver ran the manual's remedy. It said nothing, and the revoked holder took 4 TB more.
- **Cause.** For a key with no data folder, the command read the account itself and never opened the wallet.
- **Fix.** It has the key's owner follow the ledger first, and so does any payment afterwards. If the key's folder cannot be written, it says so and still shows the balance. See [one way to follow the ledger](../following-the-ledger.md).
- **Tests.** `a_treasurys_balance_or_payment_makes_a_lost_revocation_again`.
