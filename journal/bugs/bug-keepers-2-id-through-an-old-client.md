# keepers 2: A payment through an earlier release's running client has no name

**Fixed.** This check and its test have since [gone with version 2](../old-payments.md).

- **Found by** an outside test.
- **How it showed.** At version 3, the new `send --id rent` said "Sent" while the old client still ran. A second device then paid it again.
- **Cause.** The command hands its request to the key's owner, and that program signs plain transfers.
- **Fix.** `send` and `send-list` first make a request that only this release can read. If the owner cannot, and the ledger is at version 3, they send nothing, and say to restart it. Under version 2 they work as before.
- **Tests.** `an_earlier_releases_client_is_asked_to_pay_only_while_the_ledger_has_no_names`.
- **Cost.** One more local request.
- **Rejected, and wrong guesses.** Renaming the two requests would be shorter, but would stop payments under version 2 for no gain.
