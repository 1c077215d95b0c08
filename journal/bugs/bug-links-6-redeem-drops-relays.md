# links 6: `wallet redeem` with a stopped client drops the invitation's relays

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A blocked user redeemed a new invitation, through its own relay. Her client then stayed offline, and advised a newer invitation.
- **Cause.** J55's fix saved relays only if a client was running. A command kept them in memory.
- **Fix.** The command adds the relays and mirrors to the saved list before it takes the gift.
- **Tests.** `an_invitation_that_is_redeemed_while_the_client_is_stopped_leaves_its_relays`.
- **Cost.** One write.
- **Rejected.** Saving in every case. With another network's `--network`, that would replace the user's whole list. In a folder that has not joined, a list would keep the page from asking for an invitation.
