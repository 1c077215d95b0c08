# N154: After a partition, a relay resets a session whose channel expired meanwhile

**Fixed.**

- **Found by** the check of the promises, seed 30101.
- **How it showed.** 1.3 s after a partition ended, a relay ended a session and all its streams, though the user had another channel there.
- **Cause.** The holder's time to yield counted from the expiry. A relay that had been cut off saw the expiry and the end of that time at once, and sent no `Revoke`. After a longer partition, the ledger's refusal of the channel's receipt ended the session in the same way.
- **Fix.** The time counts from when the relay learns of the expiry. A refused receipt of an expired channel revokes it too.
- **Tests.** `a_relay_that_learns_late_of_an_expiry_still_gives_the_holder_its_grace`, `a_refused_receipt_ends_the_session_only_if_its_channel_has_not_expired`.
- **Cost.** A client that never yields keeps its session for longer after a partition, with no credit on that channel.
- **Tries at breaking it.** The tester's script again: no reset in 3 tries, where there had been 2 in 6.
  A tester's six downloads survived partitions that ended just after the expiry, after the claim window, or flapped.
