# N227: with two devices at once, a balance can count change twice

**Fixed.** While two devices used one phrase at once, one could count a closed channel's change twice in its balance. No credit was lost.

- **Found by** `every_unit_is_found_after_any_history`, seed 5, at fdf5f9cf, about once in 65 runs. One wallet gave 9,704,046,592, and the ledger had 9,627,500,544.
  The seed fixed the faults, but not the keys or the wallet's own random choices.
- **Cause.** A wallet withheld its balance after a change in the account only for change that it was itself moving there. If the other device had moved a shared channel's change, this one counted it in the account, and again in the channel until it next asked about that.
- **Fix.** After a rise of the account, no balance is given until all change, and the channels that another device may have, are read again. Those are the channels that this run did not open, which a start or a recovery has already asked about beside the account.
- **Test.** `change_that_another_device_has_moved_to_the_account_is_counted_once` failed on every run before the fix.
- **Since purses,** only a probe's purse and format 1's credit reach the account, and any change there that the wallet did not make has those read again. The test now runs on them.
