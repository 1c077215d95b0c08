# swaps 10: a dishonest exchange makes a wallet say "Done" with no credit

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** The exchange opened a lock that had the order's tag, and paid itself 64 KiB.
- **Cause.** A lock's terms were checked only while it was shut.
- **Fix.** A lock with another payee or amount is not the order's, whatever its status.
- **Tests.** `on_anvil_an_opened_lock_that_paid_someone_else_or_too_little_is_no_purchase`.
- **Cost.** None.
