# T4: The lab's checker passes 11 planted violations

**Fixed.**

- **How it showed.** A reviewer planted breaches of each of the five promises, and the checker reported none of them. So "0 violations" in an earlier run does not rule them out.
- **Cause.** It took the ledger's word for a channel's terms, a committee and a pull; a request's word for who had signed it; and the last total signed for every earlier moment. It skipped an epoch that nobody showed, some fields of the rows, and who had signed in a partition.
- **Fix.** Every acknowledgement, read and payout is held to what had been signed by then, and terms to their spend. Reports, disclosures, and requests to close or unbond count only if their signatures hold, and a request to close only if it came first.
  The reader fetches each draw, and the checker replays it. A pull counts as its prober signed it. Any gap below the newest epoch is reported. A channel with no cause to close is owed its whole claim window. Only honest users' receipts to honest relays show that a partition was served.
- **Tests.** The 11, in `planted_bugs.rs` and `lost_answers.rs`, and 8 more for siblings and for lawful cases. The planted world now has a draw.
  `only_its_own_relays_request_excuses_a_channels_going` had let such a channel go after 6 epochs, and now demands the whole window. The lab's `rig` and `live` tests raise no alarm, and nor do `thieves` and `cheats-in-the-dark`, live.
- **Cost.** The lab verifies each disclosure that it records. A record from before this change cannot be read.
- **Left out.** The checker takes the certified roster as it is, and replays the draw with the protocol's own code. It does not ask whether whoever disclosed a channel was drawn.
- **Tries at breaking it.** A reviewer ran four more histories. Three violations passed ([N28](bug-n28-checker-counts-any-pull.md), [N29](bug-n29-checker-misses-the-newest-epochs.md)), and a lawful partition raised an alarm ([N30](bug-n30-false-alarm-with-honest-relays-down.md)). All are fixed.
  The rules for promises 1 and 2 were only read. The changed tests are as strict: every planted bug expects the breaches that it did, and the one changed limit is stricter.
