# seven 3: a newcomer that restarts as it is seated waits for witnesses that never call it

**Fixed.**

- **Found by** an outside test.
- **How it showed.** All five validators were killed as the fifth was seated, and an old one stayed down. The newcomer stayed `awaiting_witnesses`, so the ledger halted.
- **Cause.** Witnesses call those on the certified list, and a new list takes a running log.
- **Fix.** A validator that was no member in the era before votes once more members than may be faulty are voting. It already took their word for the relays and probers. Witnesses must still cosign all that follows.
- **Tests.** `a_newcomer_that_no_witness_knows_joins_members_that_have_heard_them`.
- **Cost.** None.
- **Rejected.** The same rule for every member. Two operators who named new witnesses after a restore would then take the others along into a fork.
