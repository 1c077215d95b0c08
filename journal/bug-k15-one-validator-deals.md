# K15: One lying validator deals a newcomer only its friend

**Partly fixed.** A newcomer whose only relay forwards to a lying validator is shown only the relays that the liar chooses.

- **How it showed.** A newcomer knew 1 relay of 3 after 20 s, beside three honest validators.
- **Cause.** The first answer whose entries were genuine was taken as whole, and a short one as the whole network.
- **Fix.** A new pass, and any short answer, is put to several validators by every route (`Uplink::ask_several`), and the client learns the union. Only then can the directory count as exhausted. The first answer is still used at once.
- **Tests.** `one_lying_validator_cannot_deal_a_newcomer_only_its_friend`, which is the first case. Expected to fail: `a_newcomer_whose_only_relay_forwards_to_a_lying_validator_learns_of_others`.
- **Cost.** Each new pass is shown up to 2f + 1 more times by each route. A client whose only route is a lying relay is still that relay's to steer, since listings have no certificate.
- **Tries at breaking it.** A reviewer ran a newcomer all of whose routes end at the liar. She knew 1 relay of 3, which is what is left. The best lead is for each validator to sign its listings, so that a client can count who has answered.
