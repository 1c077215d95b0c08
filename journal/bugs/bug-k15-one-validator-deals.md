# K15: One lying validator deals a newcomer only its friend

**Partly fixed.** A newcomer whose only relay forwards to a lying validator can be kept from learning of any other relay.

- **How it showed.** A newcomer knew 1 relay of 3 after 20 s, beside three honest validators.
- **Cause.** The first answer whose entries were genuine was taken as whole, and a short one as the whole network.
- **Fix.** A new pass, and any short answer, is put to several validators by every route (`Uplink::ask_several`), and the client learns the union. Only then can the directory count as exhausted.
  Through a relay, each validator signs its answer to that very request, and sends its certified list of validators along. A relay that is new to the client is taken only once `f + 1` members of a recent list have answered, and then with all that they list.
  So the liar can show her an honest deal or nothing. It could always show her nothing, so this gives it no new way to lock her out. One answer still suffices for relays that she knows, which is all that a halt needs.
- **Tests.** `one_lying_validator_cannot_deal_a_newcomer_only_its_friend`, which is the first case, and `a_relay_that_forwards_to_a_liar_cannot_choose_its_users_other_relays`. Expected to fail: `a_newcomer_whose_only_relay_forwards_to_a_lying_validator_learns_of_others`.
- **Cost.** Each new pass is shown up to 2f + 1 more times by each route. Through a relay, a pass with new relays takes f more round trips, and a pairing for each answer's list. The protocol has a new request.
- **Tries at breaking it.** A reviewer ran a newcomer all of whose routes end at the liar. She knew 1 relay of 3, which is what is left. The signatures have had no tries but their test's.
  A later tester's walled-in newcomer learned all four relays from a committee of seven, with two down and one wiped, and no liar. Another read the signatures' code, and found [N179](bug-n179-former-validators-crowd-out-an-honest-deal.md).
- **What is left, and why.** No client can pass that test. All that she hears comes from the liar and its friend, and relays' addresses are secrets, so they need only keep silent about the others. An invitation names 3 relays, and one honest one among them is enough.
- **The second fix.** A liar could also add its friends to an honest deal, and 8 liars could crowd it out. Now `f + 1` validators must sign for the very same relays and addresses, and the one that is asked collects their signatures ([homes](../homes.md)).
  A wiped validator no longer hides a relay by that rule, since heartbeats refill it. `a_relay_that_forwards_to_a_liar_cannot_choose_its_users_other_relays` tries nine lies.
