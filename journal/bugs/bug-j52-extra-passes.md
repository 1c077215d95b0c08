# J52: A client buys more passes than it needs

**Partly fixed.**

- **Found by** the check of the promises.
- **How it showed.** A two-hop user bought 9 passes where the check allowed 8, and 12 where it allowed 11. A one-hop user with her habits bought 6 to 8.
- **Cause.** Each lane's purse needs a pass of its own, or the log would link the lanes, and that check allows two lanes no more than one. That much is by design. Looking further showed two real wastes. After a refusal with no certificate the wallet ordered a new pass, so a relay or validator that forwarded each order and denied it took 6 fees for each request, without end. And a purse that was chosen for a second term paid for a pass from its remainder, took no note, and so left its lane still needing a first pass.
- **Fix.** The pass after such a refusal has the same ticket while that is valid, so the ledger takes it for a repeat. A second term begins with a note.
- **Tests.** `a_liar_who_denies_each_pass_that_he_has_forwarded_costs_the_wallet_nothing` (7 passes before), `a_purse_that_serves_a_second_term_does_not_spend_its_remainder_on_passes` (2 before), and `a_client_buys_one_pass_for_each_lane_however_often_it_starts`, which passed before too.
- **Cost.** One more check of the purse after a repeated pass.
- **Rejected, and wrong guesses.** Sending a denied order until it expires would block its purse for 3 epochs after a true refusal. A nonce that counts the purse's passes would collide between devices.
- **What is left.** A liar who is the wallet's only route can still waste a pass or two every 3 epochs, since the ledger proves a pass only while its order is valid ([J54](bug-wallet-7-no-relay-costs-credit.md)). Expected to fail: `a_liar_who_denies_passes_for_hours_costs_the_wallet_nothing`. Counting a denial towards the backoff would bound that at 4 a day, but would let the liar keep her from an honest route for hours.

## Seed 5501, traced

The check's `FEES` still fails on this seed: its two-hop user bought 9, 12 and 10 passes in three runs, where it allows 8. We logged the reason for each purchase in the last, in which she spent 645 MB in 16 of that network's days.

| Reason | Passes |
| --- | ---: |
| Each lane's first purse | 2 |
| A later purse's first pass | 5 |
| The second pass that shows nothing new, which ends the search | 1 |
| The check's restore of her phrase, on a device with no pass | 1 |
| Not seen by the client's directory; probably an order that it gave up | 1 |

So the passes are the price of purses. One takes notes for a day and for at least 256 MiB, and the next buys its pass once under 64 MiB is left, whatever is prepaid. Two hops spend twice the credit, and the check's 8 does not grow with that.
Longer terms would meet it, by linking more of her channels under one pseudonym. So would no pass on a network of four relays, but one purse's end would then mark the next one's start. We built neither. Expected to fail: `a_heavy_two_hop_user_buys_at_most_two_passes_for_each_of_two_relays`, which drives the wallet alone for 12 days. An earlier try did not fail: a simulated two-hop client with 2 relays, which started and fetched 600 MB on each of 3 days, bought no more than 4 passes.
In the run with 12, a surplus was twice refunded about 110 s after a pass. That may empty a new purse early, which we did not confirm.

The trace showed one real waste, in another user. A client with no path bought a pass at every start, though it knew every relay, since the time of its last purchase was only in memory. We made the backoff count from the newest pass in force, and 5 passes became 2.

We thought that only a restart was affected. But the simulation's seed 20145 then locked out a two-hop user whose exit had moved, with no restart: 3 draws of 7 stalled, against none before. By reading, a purse's own first pass had started the wait of 36 epochs. A lockout is worse than a fee, so the rule now holds only for a user on a detour, and no draw fails: `a_user_whose_exit_moves_after_a_long_lull_is_not_held_back_by_the_backoff_on_passes`. We did not trace why her older passes failed to show the exit. Expected to fail: `restarts_buy_no_passes_for_a_user_who_knows_every_relay_and_reaches_no_exit`.

## Seeds 5611 and 5613

The same user bought 9 and 10 passes, against 12 on seed 5501 at ca70878e, so this is no regression. We tried again for an expected failure. A simulated two-hop client with 4 relays fetched 300 MB, and in another run 600 MB, over 16 of its network's days. It bought 4 passes each time, so her traffic alone does not use up 7 purses.
In the real runs, 3 to 6 surpluses went back to her account, most of them seconds before a withdrawal of the same size. That supports the guess that a refund ends a purse early. We did not confirm it.
