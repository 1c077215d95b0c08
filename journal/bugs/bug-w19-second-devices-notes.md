# W19: A running wallet never finds the notes that a second device withdrew

**Fixed.**

- **How it showed.** 7,516,192,768 of 8,588,886,016, even after a restart. The outside check lost sight of 271 MB in the same way (P12).
- **Cause.** A wallet looked for another copy's notes once in a run, and marked each new generation as synced without asking.
- **Fix.** Only a finished search raises `synced`, and only past generations in which no order can still run. A wallet searches at its start, when a generation
  is over, and when its account's nonce has moved without it.
- **Tests.** `a_wallet_that_keeps_running_finds_what_a_lost_copy_withdrew`, `a_running_wallet_finds_a_lost_copys_notes_within_their_generation`.
  Run again, the outside check's first device shows what the phrase finds. `every_unit_is_found_after_any_history` mixes this with other faults, and passed on seeds 0 to 185.
- **Cost.** Three more queries a generation, and two after each `wallet send`.
- **Tries at breaking it.** Run: a copy's order that takes the nonce of a lost one went unnoticed, which is [N7](bug-n7-lost-order-hides-a-copy.md). Read only:
  the single slot that is asked about in a finished change chain can be a gap. But in each case that we traced the copy had also spent a note that the wallet
  holds or finds, which starts a full recovery.
