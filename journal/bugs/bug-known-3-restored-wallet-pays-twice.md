# known 3: A restored wallet pays twice

**Fixed** by [one confirmation](../old-payments.md): the wallet refuses until its owner gives it. The guard under version 2 that is described below is gone.

- **Found by** an outside test.
- **How it showed.** After a restore from a backup or the phrase, `send --id` and `send-list` paid again, with status 0. One flipped bit in `wallet.history` did the same (wallet 14). A payment that expired unanswered could never be finished, so `/v1/invite` answered 503 for ever (wallet 5; J47 to J49).
- **Cause.** Only a local file knew that a payment had been made. The ledger forgot it after 6 epochs.
- **Fix.** Version 3 has `NamedTransfer`. The ledger runs one for each of an account's names, and keeps three digests for ever: the name, the name with its terms, and the transaction. An id or a gift is named after its request. Any other payment is the nth of that amount to that payee, so a wallet that finds its next number used has missed an equal payment, and a list then refuses and names those lines. History lines have a checksum.
- **Tests.** `owner/interruptions/restores.rs`; `whatever_is_repeated_until_it_succeeds_is_paid_exactly_once`, which drives seven ways of paying through kills, lost messages, replays, absences and restores; `a_flipped_bit_that_leaves_valid_json_is_damage`.
- **Cost.** 96 bytes and three index entries in every validator's memory, for ever, for each payment or redemption by transfer. One more round trip for an id, a gift or a list. A list that another device has paid needs `--again` once, however long ago that was.
- **What failed, and wrong guesses.** The first plan named a line after its whole list and its place. An edited list would have got new names, and paid again after a restore. A table with each payment's time would have spared that `--again`, but needed a new snapshot format, where digests fit the table of executed transactions. The name alone cannot settle a pending transaction, since another device may have used it, hence the third digest. A first attempt spent all its time on a design to replace the outbox, and produced nothing.
- **Under version 2.** Those payments have no names. On a network that was founded at 2, a wallet whose history lacks any of the account's nonces now refuses each id or list once, until a week after its first named payment. The first try looked only at the last nonce, so any other payment lifted it (purses 2): `a_restored_wallet_asks_before_it_pays_an_id_or_a_list_on_a_ledger_without_names`.
- **A client under version 2.** Its withdrawals take nonces too, so it was left out of that check. Each is now noted in the history before it is sent, and struck out if it is refused. An earlier release's folder vouches for the nonces that its record has seen, so an upgrade raises no question. Noting a withdrawal only once it had run would make a false gap of each lost answer. It costs an append for each withdrawal, and a restored client or a second device is asked once for each id or list. Tests: `a_restored_client_asks_before_it_pays_an_id_on_a_ledger_without_names`, `an_earlier_releases_withdrawals_raise_no_question_and_its_backup_does`.
- **What is left.** The check leaves out keys with a stake or swaps (purses 6), and folders from format 1. Bonds and locks are signed by processes that do not own the history, and no earlier release kept a count of them, so every such key's first payment would be refused. Now a test of the refusal: `a_restored_relay_asks_before_it_pays_an_id_on_a_ledger_without_names`. For an account that was emptied and forgotten no fix is possible under version 2: the ledger and the disk are then just as for a new key. Version 3 guards all of these. Without `--id`, the first equal `send` after a killed one is still taken for its repeat.
- **A try for keys with a stake, undone.** We asked if the history had no payment at all, and the account had more unexplained nonces than bonds. The expected failure passed. We had guessed that a relay bonds again only when its claim or address changes. But with real programs, one that had merely been restarted and upgraded was refused each new id, and the relay's page names its invitations too. So the count cannot tell a restore from a restart.
- **The fix's own bugs.** A tester found that an `--again` which was refused for want of credit still lifted the check, and that equal lines were not told apart. Both are fixed. So is [money 5](bug-money-5-second-device-pays-a-line.md).
