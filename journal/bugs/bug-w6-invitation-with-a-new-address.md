# W6: A new invitation cannot update a known relay's address

**Fixed.**

- **How it showed.** A user whose relays had all moved pasted a new invitation to them, and still reached none.
- **Cause.** An invitation was ignored for any relay whose descriptor had ever been seen.
- **Fix.** The invitation's contact is kept beside the known one, and each failure turns to the other, since either may be old or false. A newer descriptor replaces both.
- **Tests.** `a_new_invitation_brings_the_new_addresses_of_relays_that_have_moved`, which is the first case, and `an_invitation_with_a_false_address_does_not_lose_the_true_one`.
- **Cost.** While a relay has two addresses, every other retry goes to the wrong one. `relays` has format 6.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
