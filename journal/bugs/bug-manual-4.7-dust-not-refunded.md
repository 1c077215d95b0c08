# manual 4.7: a payment of 1% or less is never refunded

**Fixed.**

- **Found by.** An outside reading of the manual against the code.
- **How it showed.** The guide said that a short payment goes back.
- **Cause.** Anyone can send dust to a vault, and each refund costs gas, so none was refunded.
- **Fix.** An exchange refunds up to 10 such vaults a day.
- **Tests.** `on_anvil_a_payment_of_one_unit_goes_back`.
- **Cost.** The gas for those.
