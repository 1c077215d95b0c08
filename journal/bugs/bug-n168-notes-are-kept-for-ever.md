# N168: A validator's record of notes grows for ever

**Partly fixed.** The record still grows. Expected to fail: `a_spent_note_is_forgotten_in_the_end`. From version 4 [every note is paid for](../archive.md#who-pays-for-notes), by its account's opening or by a fee: `nobody_adds_to_the_permanent_record_for_free`. With [purses](../purses.md) the record grows by about 270 GB a year at Driftway's peak, not 6 TB. A past era is one file, so a lookup reads a page for each era since, and is priced by those pages: `a_question_about_an_old_note_is_priced_by_the_eras_that_it_reads`. `redeem_generations` is gone. The rest tells how it stood before.

- **Found by** the review of [W14](bug-w14-notes-expire.md)'s fix, which caused it.
- **How it showed.** With the default rules, no nullifier is ever dropped. The promise that disks stay bounded no longer holds.
- **Cause.** A note that can always be redeemed must always be known as spent.
- **Fix.** None is possible beside W14's, by the argument there. Lost credit is the worse bug, so that fix stays.
  A reviewer checked the argument. Any subset of the old notes may be the spent ones, and an absent wallet can update no proof, so whoever answers must keep at least a bit for each. Nor can a generation be dropped once all of its notes are back, since a note's generation is hidden when it is issued.
- **Tests.** The growth and the loss are limits, and their bounds are tested: `under_the_default_rules_a_spent_note_costs_three_nullifiers_for_ever_and_stays_spent`, `a_killed_wallet_loses_only_its_notes_in_an_absence_beyond_the_founders_limit`.
  The price is still a bug. Expected to fail: `a_question_about_an_old_note_is_priced_by_the_generations_that_it_reads`.
- **Cost.** None.
- **Tries at breaking it.** A tester read two more effects, and ran neither. Withdrawing notes and depositing them again costs no fee, so a stranger can add to the record for good, at the rate of the free allowance.
  And a lookup reads a page for each generation since its note's. That was at most 53, and is now some 260 after five years, at the same price.
  Pricing it by age was tried, and not kept. The validator asked 215,040 hashes for a note of four generations ago, but a wallet refuses any price above what it works out from the request alone, which was 92,160. Wallets that are past their allowance could then not be restored.
  With that ceiling raised, an honest question about 1,024 notes of five years ago would cost 8 billion hashes, or 4 minutes, and a challenge lasts 2. Charging only the free allowance would not stop a stranger who pays in work.
  What is left to try is to make the lookup cheap, by merging old generations' files, which changes the certified list of them.
