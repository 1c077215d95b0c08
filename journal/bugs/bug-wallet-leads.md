# wallet leads 2 and 4: A restore is slow to show a balance, and the page understates what can be given

**Fixed.**

Both are an outside test's leads.

- **Lead 2: a device that was restored during a halt had no balance 20 s after it.** That run was not kept. We suspected the halt's backoff, but with one channel the wait was 0.4 s. With 12 open channels from one past epoch it was 3.8 s, and with 24 it was 21 s. A search reads 4 nonces a round, and each round that left channels to find counted as a failure, so the pause doubled up to 4 s. The first 32 such rounds now take the least pause. They are the same requests, sooner. Test: `a_device_that_is_restored_during_a_halt_has_its_balance_soon_after_it`.
- **Lead 4: "Invite a friend" counted only the account,** though a gift also draws on notes. The page now states the figure that a payment is checked against, at no cost. Test: `the_most_that_can_be_sent_counts_the_notes_that_can_return`. Its other half was [wallet 8](bug-wallet-8-interrupted-gift-pays-twice.md).
