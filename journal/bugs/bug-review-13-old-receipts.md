# review 13: An unreadable folder of old receipts passes for an empty one

**Fixed.**

- **Found by** an outside reading. [The validator's half](bug-review-13-remembered.md) was fixed first, and we had taken that for the whole.
- **Cause.** A failed listing of `data/claimed` gave no files. A relay that was out of descriptors just after the ledger had gone back claimed nothing again, and counted the loss as made good.
- **Fix.** Only a missing folder is empty. After any other error the relay tries again in a second.
- **Tests.** `a_folder_that_cannot_be_listed_does_not_pass_for_an_empty_one`, which failed before.
- **Cost.** None.
