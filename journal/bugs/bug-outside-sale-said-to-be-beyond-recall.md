# A sale was said to be beyond recall while it could be called off

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A volunteer pressed "Sell now" with a wrong address, corrected it, and pressed the standing order's button. She was told that the first sale "cannot be called off", and the wrong address was paid. If she corrected the amount too, she was told nothing.
- **Cause.** The message took "this request did not call it off" for "nothing can". And only sales of the same amount were looked at.
- **Fix.** Every sale under way to another address is reported, with what would call it off.
- **Rejected.** Calling off all such sales would cancel one that is meant for a second address, and lock its credit for hours. A standing order would also sell that lot to its wrong address again.
- **Test.** `on_anvil_a_sale_that_a_new_address_does_not_call_off_is_reported_with_what_would`.
