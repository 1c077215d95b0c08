# N232: a declared loss that undoes a renewal leaves the channel's relay unpaid

**Fixed.** If a declared loss undid a channel's renewal, its relay's last receipt was above the restored deposit and was refused whole, so the relay was not paid even what that deposit covered.

- **Found by** a tester. The ledger had a deposit of 48 MB with 3 MB saved, and the receipt was for 73 MB. The running client's balance was 45 MB lower than a restore's.
- **Cause.** A relay keeps only a channel's newest receipt, and the ledger takes none above the deposit. Before renewals a deposit never changed.
- **Fix.** On a channel that is as old as the last restart, such a receipt saves the whole deposit. It is still answered as refused, since promise 1 would otherwise cover its whole total.
- **Not chosen.** Keeping the last receipt within each earlier deposit costs every relay disk for a rare event, and pays less. Saving up to the deposit on every channel would turn a plain error into a payment.
- **Test.** `a_receipt_for_a_renewal_that_a_restart_has_lost_takes_the_deposit_and_no_more`.
