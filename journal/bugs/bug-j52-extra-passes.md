# J52: A client buys more passes than it needs

**Partly fixed.**

- **Found by** the check of the promises.
- **How it showed.** A two-hop user bought 9 passes where the check allowed 8, and 12 where it allowed 11. A one-hop user with her habits bought 6 to 8.
- **Cause.** Each lane's purse needs a pass of its own, or the log would link the lanes, and that check allows two lanes no more than one. That much is by design. Looking further showed two real wastes. After a refusal with no certificate the wallet ordered a new pass, so a relay or validator that forwarded each order and denied it took 6 fees for each request, without end. And a purse that was chosen for a second term paid for a pass from its remainder, took no note, and so left its lane still needing a first pass.
- **Fix.** The pass after such a refusal has the same ticket while that is valid, so the ledger takes it for a repeat. A second term begins with a note.
- **Tests.** `a_liar_who_denies_each_pass_that_he_has_forwarded_costs_the_wallet_nothing` (7 passes before), `a_purse_that_serves_a_second_term_does_not_spend_its_remainder_on_passes` (2 before), and `a_client_buys_one_pass_for_each_lane_however_often_it_starts`, which passed before too.
- **Cost.** One more check of the purse after a repeated pass.
- **Rejected, and wrong guesses.** Sending a denied order until it expires would block its purse for 3 epochs after a true refusal. A nonce that counts the purse's passes would collide between devices.
- **What is left.** A liar who is the wallet's only route can still waste a pass or two every 3 epochs, since the ledger proves a pass only while its order is valid ([J54](bug-wallet-7-no-relay-costs-credit.md)). Expected to fail: `a_liar_who_denies_passes_for_hours_costs_the_wallet_nothing`. The two seeds were not run again, so we do not know that these wastes played a part in them.
