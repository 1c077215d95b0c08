# W14: Notes expire after a clean stop, and after a kill

**Partly fixed.** A wallet that is killed, or stopped while the ledger is out of reach, and then stays off for over a year, loses the notes that it held: about 270 MB for a user.

- **How it showed.** A stop during a withdrawal parked nothing and gave no warning, and 268,435,456 was gone after the absence. After a kill, 270,532,608 was.
- **Cause.** The sweep saw only notes in hand. And the ledger forgets a generation's nullifiers, after which it cannot tell a spent note from an unspent one.
- **Fix.** A stop now ends all withdrawing, waits for those under way, sends unanswered orders and spends again, collects their notes, recovers if it must, and
  parks the lot. `wallet restore` parks too. For the kill we built a wallet that keeps its stock parked, and withdraws it only when it needs a note. That passed
  the test of an idle kill. But a kill during an opening still lost 268,435,456, and an opening took 4 transactions in place of 1, with its withdrawal just
  before it, which links the two by time. It was not kept. No wallet can close the window: a note is unlinkable only because the ledger does not know that it is
  unspent, so refunding one takes the set of spent notes, whether the ledger keeps that or a proof is made from it. The only whole fix is to keep that set for
  ever, at [about 6 TB a year](years-of-notes.md) at peak. Founders can choose that with `redeem_generations`.
- **Tests.** `a_clean_stop_parks_the_notes_of_a_withdrawal_that_is_under_way`, `a_clean_stop_leaves_no_order_that_could_still_buy_notes`. Expected to fail:
  `a_killed_wallet_has_its_notes_after_any_absence`.
- **Cost.** A stop in mid-withdrawal takes a few more round trips.
- **Tries at breaking it.** Read only: a stop during a withdrawal, a refusal or a recovery parks everything or warns. The argument holds. A note is unknown to
  the ledger from its withdrawal until it is spent, so any signed refund that is lodged with someone only shortens that window, as parking does.
