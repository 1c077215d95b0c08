# money4 11: Repeating an old revocation turns a returned link into a paid one

**Fixed.** No release had it.

- **Found by** an outside test of the fix of [money4 4](bug-money4-4-history-miscounts-returns.md).
- **How it showed.** 30d6a837 revoked a waiting link. After the same command from this release it was listed as paid, and the history was 2 GB short of the balance. No credit moved.
- **Cause.** The repeat's line replaced the old one, and said that any return had been made by a named transfer. There was nothing left to transfer.
- **Fix.** A repeat keeps that mark from the decision that stands.
- **Test.** `a_gift_that_an_earlier_release_has_returned_stays_so_when_its_command_is_repeated`.
