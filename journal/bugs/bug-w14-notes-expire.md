# W14: Notes expire after a clean stop, and after a kill

**Fixed.**

- **How it showed.** A stop during a withdrawal parked nothing and gave no warning, and 268,435,456 was gone after the absence. After a kill, 270,532,608 was.
- **Cause.** The sweep saw only notes in hand. And the ledger forgets a generation's nullifiers, after which it cannot tell a spent note from an unspent one.
- **Fix.** A stop now ends all withdrawing, waits for those under way, sends unanswered orders and spends again, collects their notes, recovers if it must, and
  parks the lot. `wallet restore` parks too. For the kill we built a wallet that keeps its stock parked, and withdraws it only when it needs a note. That passed
  the test of an idle kill. But a kill during an opening still lost 268,435,456, and an opening took 4 transactions in place of 1, with its withdrawal just
  before it, which links the two by time. It was not kept. No wallet can close the window: a note is unlinkable only because the ledger does not know that it is
  unspent, so refunding one takes the set of spent notes, whether the ledger keeps that or a proof is made from it. The only whole fix is to keep that set for
  ever, so that is now the default of `redeem_generations`, which was 52. Founders who set a limit bring the loss back, for an absence that is longer.
- **Tests.** `a_clean_stop_parks_the_notes_of_a_withdrawal_that_is_under_way`, `a_clean_stop_leaves_no_order_that_could_still_buy_notes`.
  `a_killed_wallet_has_its_notes_after_any_absence` ran under a limit of 2 generations, which stood for the default. It now takes the default itself, and stays off for 160.
- **Cost.** A validator's disk no longer levels off. It grows by [about 6 TB a year](../years-of-notes.md) at Driftway's peak, in one more file each week, and a question about a note
  reads a page of each file since that note's own. On reading, a file is opened only for each read, and adds 64 bytes to memory and to each snapshot, or 3.3 kB a year. A wiped validator has more to fetch, and may hold the index of each file until it has it.
  A restore from the phrase searches every generation, with 2 questions for each. A stop in mid-withdrawal takes a few more round trips.
- **Tries at breaking it.** Read only: a stop during a withdrawal, a refusal or a recovery parks everything or warns. The argument holds. A note is unknown to
  the ledger from its withdrawal until it is spent, so any signed refund that is lodged with someone only shortens that window, as parking does.
  With no limit, a tester's killed wallet had its notes after 241 generations. Over 600, a validator's memory went from 119 to 138 MB, and its open files stayed level.
  That growth is not the notes'. Heap profiles of two validators, after 378 and 1,099 epochs of 1 s, differed by 3.1 MB. Of that, 2.9 MB was in the engine's two caches of signatures, which stop at 16,384 and 65,536 entries.
