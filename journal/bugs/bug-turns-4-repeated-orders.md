# turns 4: Beside a second device, all connections are reset

**Fixed.**

- **Found by** an outside test.
- **How it showed.** Two busy devices shared one wallet and one relay, at a round trip of 240 ms. In 5 runs of 7, one logged "the channel is closed or spent", and all its connections were reset. It also showed at ca70878e, in 2 of 9.
- **Cause.** Both devices number their orders alike. The one that is behind places an order that the other has placed, and the ledger answers with the other's channel. The wallet passes over one that the ledger calls closed. But the relay's last receipts reach the ledger some seconds after a channel is spent, and in that time only the relay calls it closed. `add_channel` then ended the session, as it would for a relay that takes orders and refuses their channels.
- **Fix.** A relay that has taken a channel may call the next 3 purchases closed. The client gives each back, and orders again. The fourth in a row ends the session, and so does a refusal of its first channel.
- **Tests.** `a_session_goes_on_though_its_orders_repeat_those_of_another_devices_spent_channels` fails without the fix. `a_relay_that_calls_four_purchases_in_a_row_closed_is_left` guards the limit, and passed before too. The outside test then ran 15 times with no session ended. A traced build forgave a purchase in at least 6 of those runs, none of them a renewal, and 5 with no receipt on the ledger.
- **Cost.** A dishonest relay can have 4 channels opened in vain before it is left, where it was 1. That is 3 more fees, and their deposits stay locked until they expire, within the fifth of the wallet. It gains nothing.
- **Wrong guesses.** We first blamed renewals, and tried forgiving those, but no test failed without that. The outside test's logs show that no channel was ever renewed. We also thought of forgiving only a channel on which the ledger shows receipts, but a whole channel can be spent before any is saved.
- **What is left.** A device that is over 3 unsaved channels behind the other, or whose session's first order is such a repeat, still leaves that relay for a while.
