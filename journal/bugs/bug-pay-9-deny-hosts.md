# pay 9: `exit.deny_hosts` can take a relay's whole score

**Fixed.**

- **Found by** an outside test.
- **How it showed.** With three probers' hosts of five in a denied range, the score was withheld in every epoch.
- **Cause.** A refused prober asks for its host as a second hop, and `deny_hosts` covers second hops too.
- **Fix.** A prober that is refused shows its claim of priority, and asks again. For a proved member of its committee, a relay checks a second hop only against private addresses and its own network.
- **Tests.** `an_exit_that_denies_the_probers_addresses_is_scored`.
- **Cost.** A drawn prober can make the relay begin a handshake with a denied public address. A relay that refuses a stream learns which connection is a probe.
- **Rejected.** Lifting `deny_hosts` for everyone's second hops, since owners use it to guard their router's other addresses. Changing only the documents.
- **The first fix was wrong for a busy exit.** A tester saw one score 1.2 of 10 Mbps, and then next to nothing: opening the stream erased the claim that had been shown to get it. A claim now lasts for its window, and `only_a_member_of_this_epochs_committee_goes_first_and_only_on_its_own_channel` opens a stream after it.
