# gifts 2: A declared loss undoes a revocation, and nobody is told

**Fixed.**

- **Found by** an outside test, which restarted a network from a backup that was older than a revocation.
- **How it showed.** The revoked user collected again, and the giver's history said nothing. A cap and a reclaim could be lost in the same way.
- **Cause.** The wallet reports a lost payment and leaves it to its user. It did not even report its other transactions.
- **Fix.** The campaigns' file has a line for each revocation, cap and reclaim. It is saved before the transaction is sent, and again with the block that confirmed it. If a restart loses that block, or comes before there is one, the wallet sends what the ledger lacks. A running wallet does so when it follows the restart. Otherwise the next `wallet balance`, `history` or `gifts` does. It logs a warning, and `wallet history` keeps a sentence about it.

| Case | What happens |
| --- | --- |
| Several caps were lost | Only the newest is set again |
| Another device has set a lower cap, which this one has never seen | That stands, and the history says so |
| The gifts were lost too, and the same command pays for them again | The revocation and the cap apply to them at once. A campaign that was reclaimed stays over. |
| Allowances with no name here were revoked | The line has their serials and places |

- **Tests.** `a_revocation_a_cap_and_a_reclaim_outlast_a_restart_and_their_giver_is_told_of_a_loss`, and the three after it in `crates/wallet/tests/wallet/allowances.rs`.
- **On the real programs.** We ran the outside test once more. The giver's first listing after the restart warned her, and showed the link as revoked. Its holder's client was running, and had collected one period in the 10 s before.
- **Rejected.** Only telling the giver would leave the money flowing until she read it, and these changes are safe to repeat. Replaying the outbox's lost transactions needs no new record, but a reclaim is not in the outbox, and a transaction lacks the places that had ended when it was signed.
- **What is left.** The ledger cannot know what it lost. So a holder can collect between the restart and the giver's next command, and keeps that. A giver that has lost its campaigns' file too must revoke again by hand.
