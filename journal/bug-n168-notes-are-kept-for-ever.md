# N168: A validator's record of notes grows for ever

**Open.** So that no absence costs a wallet its notes, a validator's disk grows without bound, by up to 6 TB a year at Driftway's peak; founders who limit `redeem_generations` get a bounded disk, and then a wallet that is killed and stays off for longer [loses its notes](bug-w14-notes-expire.md), usually 258 to 516 MiB.

- **Found by** the review of [W14](bug-w14-notes-expire.md)'s fix, which caused it.
- **How it showed.** With the default rules, no nullifier is ever dropped. The promise that disks stay bounded no longer holds.
- **Cause.** A note that can always be redeemed must always be known as spent.
- **Fix.** None is possible beside W14's, by the argument there. Lost credit is the worse bug, so that fix stays.
- **Tests.** Expected to fail: `under_the_default_rules_a_spent_note_is_forgotten_in_the_end`, and for the loss under a limit, `a_killed_wallet_has_its_notes_after_an_absence_beyond_the_founders_limit`.
- **Cost.** None.
- **Tries at breaking it.** A tester read two more effects, and ran neither. Withdrawing notes and depositing them again costs no fee, so a stranger can add to the record for good, at the rate of the free allowance.
  And a lookup reads a page for each generation since its note's. That was at most 53, and is now some 260 after five years, at the same price. Pricing it by age has not been tried.
