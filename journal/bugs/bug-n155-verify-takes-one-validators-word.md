# N155: `verify` takes a cut-off validator's word for where the epochs end

**Fixed.**

- **Found by** a tester of the core.
- **How it showed.** On the side of a partition with one validator, it said "No epoch has settled yet" and exited with 0, though up to 11 had. So it did when the other three answered 3 s late.
- **Cause.** It took the highest checkpoint of those who answered soon. A certificate does not show that it is the newest.
- **Fix.** The count comes from a query whose random nonce a quorum certifies. With no such answer in 30 s, it checks the epochs that it is offered, says so, and exits with 1.
- **Tests.** `verify_does_not_take_the_end_of_the_books_from_a_validator_that_is_cut_off`.
- **Cost.** One more round trip. While the ledger is halted, `verify` waits 30 s and fails, though it still says how many epochs are sound.
- **Tries at breaking it.** A tester ran the first cases again, and others with a validator down, stale or wiped, and in a halt. All were right.
