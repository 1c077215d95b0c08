# N231: after a declared loss, a wallet takes undone payments for done

**Partly fixed.** After a declared loss, someone who replays a payment that the lost blocks had superseded could, by our reading, make that request pay twice.

- **Found by** a tester, on a devnet whose every disk was restored. `send --id` said that an undone payment had been made, and a gift that was taken in the lost blocks was called spent.
- **Cause.** The outbox did not reconsider its outcomes when its wallet followed the network to a log that lost blocks.
- **Fix.** Each entry records the block that confirmed it. If that block is lost, the entry is pending again, and `wallet history` says so. A payment is signed anew only once its old transaction can never run.
- **Left.** Outcomes of "not done" from lost blocks are not reopened, which is the case above; reopening them should close it. An undone payment that expires before its wallet looks "may have taken effect", and its id does not pay again.
