# K15: One lying validator deals a newcomer only its friend

**Partly fixed.** A newcomer whose only relay forwards to a lying validator is shown only the relays that the liar chooses.

- **How it showed.** A newcomer knew 1 relay of 3 after 20 s, beside three honest validators.
- **Cause.** The first answer whose entries were genuine was taken as whole, and a short one as the whole network.
- **Fix.** A new pass, and any short answer, is put to several validators by every route (`Uplink::ask_several`), and the client learns the union. Only then can the directory count as exhausted. The first answer is still used at once.
- **Tests.** `one_lying_validator_cannot_deal_a_newcomer_only_its_friend`, which is the first case. Expected to fail: `a_newcomer_whose_only_relay_forwards_to_a_lying_validator_learns_of_others`.
- **Cost.** Each new pass is shown up to 2f + 1 more times by each route. A client whose only route is a lying relay is still that relay's to steer, since listings have no certificate.
- **Tries at breaking it.** A reviewer ran a newcomer all of whose routes end at the liar. She knew 1 relay of 3, which is what is left.
- **What is left, and why.** No client can pass that test. All that she hears comes from the liar and its friend, and relays' addresses are secrets, so they need only keep silent about the others. An invitation names 3 relays, and one honest one among them is enough.
  A client could still refuse to be steered: each validator would sign its listings, and a new relay would be used only once f + 1 had answered. She would then have no relay but her first, in place of the liar's choice.
  That changes the protocol, and needs a current list of validators in every client. It has not been tried.
