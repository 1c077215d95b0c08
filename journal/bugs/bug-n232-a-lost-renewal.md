# N232: a declared loss that undoes a renewal leaves the channel's relay unpaid

**Open.** If a declared loss undoes a channel's renewal, its relay's last receipt is above the restored deposit and is refused whole, so the relay is not paid even what that deposit covers.

- **Found by** a tester. The ledger had a deposit of 48 MB with 3 MB saved, and the receipt was for 73 MB. The running client's balance was 45 MB lower than a restore's.
- **Cause.** A relay keeps only a channel's newest receipt, and the ledger takes none above the deposit. Before renewals a deposit never changed.
- **Next.** The relay could also keep the last receipt within each earlier deposit. Or the ledger could save such a receipt up to the deposit.
