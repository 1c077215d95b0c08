# swaps 4: a purchase is called off while the exchange may still take it

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** At 2 hours the wallet said "Called off", and the purchase was then made. `wallet buy` gave up on a payment that was just in time.
- **Cause.** The buyer gave up at 2 hours, the exchange locked until 3, and the buyer consented until 6.
- **Fix.** From 2 hours the wallet says not to pay, and waits. From 3 it never consents for the first time, and only then says that the purchase is off.
- **Tests.** `on_anvil_a_purchase_is_called_off_only_once_it_can_no_longer_be_made`.
- **Cost.** An unpaid `wallet buy` waits for 3 hours, not 2.
