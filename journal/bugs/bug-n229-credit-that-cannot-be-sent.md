# N229: credit in notes and purses never returns to the account

**Fixed.** Credit that a wallet had turned into notes could be spent, but never sent or given again. A light user had 1.2 GB so.

- **Found by** the check of the promises, seed 7201, as `STOCK`. It came with [purses](../purses.md). Before them, notes beyond about 540 MB went back to the account within six hours.
- **How it showed.** A user who spent 45 MB in all held 1.07 to 1.2 GB in notes and purses. She bought a third note of 256 MiB while expired channels' change was on its way, and a fourth after her disk was garbled.
- **Cause.** The stock of two notes takes no account of what purses hold. And a purse cannot pay the account without linking the two.
- **Fix.** Purses count towards the stock, and a surplus [goes back as blind notes](../refunds.md).
- **Tests.** `late_change_and_lost_disks_pile_up_no_surplus`, and the rest of `crates/wallet/tests/wallet/surplus.rs`.
