# pay 3: A full relay refuses its probers, and is paid nothing

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With all of `max_clients` taken, the score was withheld in 9 epochs of 9.
- **Cause.** A prober could show its claim of priority only after it had attached a channel.
- **Fix.** A prober that is told `Full` shows its claim and attaches again. The committee has places beyond `max_clients`. No message is new, and an older relay just refuses twice.
- **Tests.** `a_full_relay_makes_room_for_its_committee_and_for_nobody_else` covers the relay's half, and `a_prober_shows_its_claim_to_a_relay_whose_only_place_is_taken` the prober's.
- **Cost.** A relay that answers `Full` learns at once which connection is a probe.
- **Rejected.** Spare places for anyone, which users would take too.
- **The first fix was wrong for a busy relay.** A tester found one that was full of downloads scoring 1.4 of 10 Mbps. The claim that let a prober in also began its one window of priority, which was over before the probe. Now admission begins no window, and the prober shows its claim again. `being_let_into_a_full_relay_does_not_use_up_a_probers_priority` shows it.
