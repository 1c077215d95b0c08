# N193: A running wallet shows credit that a copy of it has spent

**Open.** While two devices run with one seed phrase, each can show a balance that is too high by what the other has spent since, until it next spends, restarts or sees the other withdraw; no credit is lost.

- **Found by** the check of the promises. It is what [P11](bug-p11-stale-balance.md) left.
- **How it showed.** One client went on showing at least 1.1 MB too much, while another of the same key spent on a channel that both knew and opened two more.
- **Cause.** A wallet reads its channels and exchanges its notes at a start, and after that reads only its account. Neither traffic on a channel nor an opening from notes touches the account.
- **Why there is no fix.** Nothing links the account to a channel or a note, by design, so no reading of the account can show that one was spent. A wallet would have to ask about every note and channel before each balance that it shows.
  Those questions, together and beside the account's, tell validators which channels are whose: that is [N111](bug-n111-copy-shows-live-notes.md), for every user, to spare those who share a wallet a figure that is too high.
  And the figure would still be wrong, since a receipt that the other device has just signed is known only to that device and its relay. To ask now and then has the same cost, and only shortens the error. Neither was built.
- **Tests.** Expected to fail: `a_running_wallet_does_not_show_what_a_copy_has_spent_on_their_channel`.
- **Cost.** None. The user guide advises a wallet for each device.
