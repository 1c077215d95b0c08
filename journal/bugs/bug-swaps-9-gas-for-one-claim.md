# swaps 9: any number of preimages are revealed with gas for one claim

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** 14 secrets reached the public pool, and 8 claims got in.
- **Cause.** One flag said whether there was gas, for all the swaps of a round.
- **Fix.** Each claim keeps its gas until it is final. A swap that has to wait makes `status` ask for more.
- **Tests.** `on_anvil_an_exchange_reveals_only_as_many_preimages_as_it_has_gas_to_claim_with`.
- **Cost.** An exchange with little gas serves its buyers in turn, and refunds those whom it does not reach within 3 hours.
- **What failed, and wrong guesses.** The first fix waited silently. The second asked for 10 coins when about half of one was missing, since the sum was rounded up to a power of ten. It now asks for what twice the price takes, rounded up to one digit. The outside script also passed with no claim at all, because its buyer no longer met the lock, which now waits for finality. A copy that lets her consent saw 1 secret and 1 claim.
