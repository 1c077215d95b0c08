# N229: credit in notes and purses never returns to the account

**Open.** Credit that a wallet has turned into notes can be spent, but never sent or given again; a light user can have 1.2 GB so, and a heavy one several. Nothing is lost.

- **Found by** the check of the promises, seed 7201, as `STOCK`. It came with [purses](../purses.md). Before them, notes beyond about 540 MB went back to the account within six hours.
- **How it showed.** A user who spent 45 MB in all held 1.07 to 1.2 GB in notes and purses. She bought a third note of 256 MiB while expired channels' change was on its way, and a fourth after her disk was garbled.
- **Cause.** The stock of two notes takes no account of what purses hold. And a purse cannot pay the account without linking the two.
- **Next.** Count purses towards the stock. Let a purse withdraw notes, which the account can then take blindly; the memo needs a second range for those.
