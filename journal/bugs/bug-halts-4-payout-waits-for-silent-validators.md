# halts 4: a relay learns its payout late if its validators go just after they have answered

**Fixed,** before it was released. It came with [quiet relays](../retry-budget.md#quiet-relays).

- **Found by** an outside test of that change.
- **How it showed.** Two of seven validators were paused 0.8 s after an end. The epoch settled at 1.5 s, and a relay whose first two routes they were had its payout at 6.8 s.
- **Cause.** A payout that was late skipped its roll call if anything had been answered in the last 2.2 s, as the closing claims just had. Its copies alone then found a live validator, at delays that now double.
- **Fix.** A late payout always brings a roll call, as before. That costs one small request on an open connection, and only when the payout takes over 2.2 s.
- **Tests.** `a_payout_is_asked_of_a_live_validator_though_a_third_went_just_after_they_had_answered`.
