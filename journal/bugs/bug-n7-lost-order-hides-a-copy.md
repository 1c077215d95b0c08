# N7: A wallet takes another copy's order for its own lost one

**Fixed.**

- **How it showed.** A wallet's withdrawal was lost, and a second device then withdrew 16 notes. The first showed 7,583,301,632 of 8,589,934,592.
- **Cause.** A wallet [searches](bug-w19-second-devices-notes.md) when its nonce moves without it, but called a nonce its own as soon as it had signed with it.
- **Fix.** A nonce is its own once the ledger has certified its order.
- **Tests.** `a_wallet_whose_order_was_lost_does_not_take_a_copys_order_for_it`.
- **Cost.** Two needless queries when an order's answer is lost, or a read overtakes it.
- **Tries at breaking it.** By reading only. A refused order is an error, and so claims no nonce. A lost or overtaken answer errs towards a search. Nothing was found.
