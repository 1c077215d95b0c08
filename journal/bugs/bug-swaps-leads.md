# swaps leads 1, 3 and 6: A late consent, a lost claim or an old claim is missed

**Fixed.** Lead 1 is fixed only from version 3.

An outside test found all three by reading.

- **Lead 1: an exchange with no credit cannot renew its offer.** It stopped reading letters after 10 minutes, and now reads them while it has a mailbox. The ledger dropped that after an hour, though a buyer may consent for 3, and her purchase was refunded. From version 3 it lasts 4 hours. So a dead exchange holds its place on a full board for that long. Wallets still ignore an offer that is 10 minutes old. Test: `on_anvil_an_exchange_with_no_credit_left_reads_a_consent_that_comes_hours_later`.
- **Lead 3: a seller whose disk turns read-only does not send a lost claim again.** A round already went on without the folder's lock, but dropped a swap's actions if its new stage could not be saved. A claim whose promise is on disk is now sent all the same. A first claim still waits for the disk, which risks nothing. We expected a reorganisation alone to show it, but that leaves the stage as it was: it also took a restart that lost the lock. Test: `on_anvil_a_lost_claim_is_sent_again_though_nothing_can_be_saved`.
- **Lead 6: a new exchange reads only recent claims.** [It read a week of them](bug-swaps-18-short-log-range.md) by the chain's clock, but a lock outlasts any halt. It now also reads back to the start of the ledger's last week of epochs, which that epoch's summary certifies. That costs one request at each start. Reading the whole chain needs no ledger, but would take days on a fast chain. Our first try stopped exactly at that time, and missed a claim from the same second, so an hour is allowed between the two clocks. Test: `on_anvil_a_claim_is_carried_by_an_exchange_that_starts_after_a_halt_of_a_month`.
