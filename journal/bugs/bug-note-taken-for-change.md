# A note that another device spent was counted twice

**Fixed.**

- **Found by** `every_balance_is_right_in_whatever_order_answers_come`, once an extra query in `redeem` had shifted its schedule.
- **How it showed.** A wallet gave a balance that was one note, 256 MiB, too high.
- **Cause.** Two devices shared a key. One asked about its note, and found it unspent. The other then spent that note into a purse. The first read the purse, which had risen by 250 MiB. It also had a channel that the ledger had forgotten, so it took the rise for that channel's change, and counted both the purse and the note.
- **Fix.** When only unseen change explains a rise, a wallet that is verifying its balance asks about its notes again.
- **Cost.** One more query, which validators can link to that purse by its time. Verifying already asks the same.
- **Wrong guess.** We first suspected the change to `redeem`. A trace of both wallets' events showed that it had no part.
- **Test.** `a_note_that_another_device_spends_is_not_taken_for_a_forgotten_channels_change`. Without the fix it is out by the same 268,435,456.
