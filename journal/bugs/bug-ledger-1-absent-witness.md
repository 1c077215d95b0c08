# ledger 1: a witness that was away while the list changed never cosigns again

**Fixed.**

- **Found by** an outside test.
- **How it showed.** The list went from four to three while one of those was down. It came back, and the ledger stayed halted.
- **Cause.** It could jump only to what a quorum of the new list had cosigned, which needed its own signature. Validators also dropped a dismissed witness's cosignature at once.
- **Fix.** A quorum of the list that its own head names is as good, since that is the list under which its head could have counted. Validators keep those cosignatures until the new list has gone further.
- **Tests.** `a_witness_that_was_away_while_the_list_changed_cosigns_again`.
- **Cost.** The witness must run this release. One that has missed two changes may still need an empty `data` folder.
- **Rejected, and wrong guesses.** Keeping the way on disk would only have moved the limit to 16,384 blocks.
