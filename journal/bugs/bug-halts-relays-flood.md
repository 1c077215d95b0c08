# Relays and users flood a halted ledger

**Fixed.**

- **Found by** a run at Driftway's size with a halt of 13 minutes, and then a script with four real relays.
- **How it showed.** A relay made 2 requests a second for as long as the halt lasted. At full size the first payout came 186 s after healing.
- **Cause.** Each loop that called the ledger paused by itself, and a repeat from outside the uplink counted as a new request.
- **Fix.** [One retry budget](../retry-budget.md), which has the costs.
- **Tests.** `in_a_long_halt_a_relay_asks_once_in_four_seconds_and_is_saved_before_the_postponed_end`, and the others in `crates/relay/tests/relay/halts.rs`.
