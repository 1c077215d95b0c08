# N231: after a declared loss, a wallet takes undone payments for done

**Fixed.** Undone payments were shown as done, and a replay of one that the lost blocks had superseded could make its request pay twice.

- **Found by** a tester, on a devnet whose every disk was restored. `send --id` said that an undone payment had been made, and a gift that was taken in the lost blocks was called spent.
- **Cause.** The outbox did not reconsider its outcomes when its wallet followed the network to a log that lost blocks.
- **Fix.** Each entry records the block that confirmed it. If that block is lost, the entry is pending again, and `wallet history` says so. A payment is signed anew only once its old transaction can never run.
- **A wrong guess.** We thought that reopening outcomes of "not done" would stop the double payment. It would not: both signatures exist, with nonces in a row, and whoever kept them needs nothing from the wallet.
- **Second fix.** A restart moves every account's nonce past all earlier ones, so the new log runs nothing that was signed for the old. `a_payment_that_was_signed_twice_on_the_word_of_lost_blocks_is_made_once` replays both.
- **Left.** An undone payment that expires before its wallet looks "may have taken effect", and its id does not pay again.
