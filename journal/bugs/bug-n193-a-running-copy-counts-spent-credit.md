# N193: A running wallet shows credit that a copy of it has spent

**Open.** [One owner for each key](../one-owner.md) changed only the wording. No wallet can know the figure without linking its notes to its account, so the page, `status` and `wallet balance` now say "at most". The bound is tested by the random histories, and by `what_a_copy_spends_on_a_shared_channel_is_counted_by_the_time_that_the_channel_ends`. The figure itself is no fresher than it was.

The rest tells how it stood before. While two devices run with one seed phrase, each can show a balance that is too high by what the other has spent since: on a channel that this one has recovered since its start, for about 10 s after the ledger has it if its page is open, and for up to 6 epochs if not; on any other, until it next spends, restarts or sees the other withdraw. It also counts twice the notes that the other has returned to the account. A lone client that was killed can likewise count its last 20 s of traffic as unspent, until that channel closes. No credit is lost.

- **Found by** the check of the promises. It is what [P11](bug-p11-stale-balance.md) left.
- **How it showed.** One client went on showing at least 1.1 MB too much, while another of the same key spent on a channel that both knew and opened two more. Later, a copy did not count 8.9 MB that the first device spent on a channel which the copy had recovered.
- **Cause.** A wallet reads its channels and exchanges its notes at a start, and after that read only its account. Neither traffic on a channel nor an opening from notes touches the account.
- **Fix.** A recovery has already shown validators whose channels it asks about. So each later review of the account also reads those that are still open, in one question that goes the account's way. That is every 10 s while the page or `/v1/status` is read, and otherwise every 6 epochs.
- **What is left.** Nothing links the account to any other channel or note, by design. To ask about those beside the account would tell validators which are whose: that is [N111](bug-n111-copy-shows-live-notes.md), for every user.
  A note kept only to be asked about would show that a copy has started. But each recovery exchanges all notes, so two running copies would set off each other's recoveries for ever. That was reasoned, and not built.
  The wallet's file does not say which channels were recovered, so a restart forgets that. And a receipt that the other device has just signed is known only to that device and its relay.
  The outside check allows about a second, so it can still report `STALE`.
- **Tests.** `a_copy_counts_what_the_other_spends_on_a_channel_that_it_has_recovered`, and `an_open_page_asks_about_no_channel_that_a_recovery_has_not_shown` for privacy. Expected to fail: `a_running_wallet_does_not_show_what_a_copy_has_spent_on_their_channel`.
  With real programs, four copies stayed 3.1 MB too high for all of the 24 s that we watched. With the fix three were right after 9 to 12 s. The fourth stayed wrong; the other device had paid for a new channel since the recovery.
- **Cost.** One more question with each review, until the recovered channels have ended. Those questions go by the account's route, which the recovery's did not, so they make its link to the account certain. The user guide still advises a wallet for each device.
- **Tries at breaking it.** Of a tester's three copies, two were right in 10 s. The third stayed 6 MB too high, apparently for a new channel.
  The check of the promises, seed 34201, showed that last case: 532 MB too much, for 2 s. By reading, a rise of the account passes for a payment from outside. To doubt the notes at each such rise would exchange them at every payment, and nothing was tried. The expected failure does not show this case.
  Seed 34303 showed the killed client: 2.5 MB too much, for over a minute after the ledger had those receipts. It too does not ask again about an open channel. That was seen once, and nothing was tried.

## A purchase from a shared purse

The check of the promises reported `STALE` on seeds 5612 and 5614. In both, a second device had bought a channel from a purse that the first knew too, and spent on it. That touches neither the account nor a note. On 5614 the first device found out 3 s later, at its own next purchase. On 5612 it did not for the 80 s that we read, and was about 5 MB too high, because its own purchase succeeded and says nothing of the purse's balance.

We considered reading the purse after each purchase, which would show validators nothing new. It was not built. Two of the three alarms came before any purchase, so both seeds would still fail, and each purchase would cost the ledger a read. An idle device could learn of it only by asking about its purse unprompted, which [J113](bug-j113-killed-client-shows-too-much.md) tried for channels, and which broke a promise of privacy.

Expected to fail: `a_running_wallet_does_not_show_what_a_copy_has_bought_from_their_purse`.
