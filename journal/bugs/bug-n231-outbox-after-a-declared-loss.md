# N231: after a declared loss, a wallet takes undone payments for done

**Open.** After operators have declared a loss, a wallet still reports the payments that it undid as done: `send --id` says that it has paid, and a gift that was taken in the lost blocks is called spent. The money is back where it was.

- **Found by** a tester, on a devnet whose every disk was restored.
- **Cause.** The outbox does not reconsider its outcomes when its wallet follows the network to a log that lost blocks.
- **Meanwhile,** send again under another id, and redeem the gift from another folder.
