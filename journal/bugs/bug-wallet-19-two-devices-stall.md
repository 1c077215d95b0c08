# wallet 19: Two busy devices with one phrase stall each other

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After about 40 channels in one epoch, a download got nothing for 25 s.
- **Cause.** Each of the other device's channels began a search from nonce 0, at 4 nonces a round with pauses of up to 4 s. Nothing is bought meanwhile.
- **Fix.** Each round also reads up to 64 nonces after the last known one, in the epochs whose tickets are still valid.
- **Tests.** `two_devices_that_open_many_channels_in_one_epoch_do_not_hold_each_other_up`.
- **What failed, and wrong guesses.** Moving the search's start, and not adding to it, would miss the gaps that refused orders leave.
- **A second cause.** Stalls of 20 s remained. A trace showed the other device renewing ten times a second. A check reads the channels and then the purse, and a renewal between the two made it start again. And a proof was thrown away if its deposit had risen since the check, while any unproved channel held up all purchases.
- **Its fix.** A purse may pay once all its channels are found, though its balance is still in doubt. A proof with a higher deposit is taken. Only an opening at the same relay waits for an unproved channel. `a_device_that_renews_all_the_time_does_not_hold_up_the_others_openings` shows it. We had expected the search's size to be the cause, and it was not: each took 50 ms.
- **Result.** In 11.8 GB, the longest stall was 1 s.
- **A third cause.** Under load, 2 runs of 3 still stalled for 8 s or more, with a few MB prepaid and the wallet idle. Both devices renew one channel, and a relay refuses a renewal's proof once it has seen a later one. The client offered that proof again and again, and so never came to buying anything. It now opens a channel instead, at most 3 times without traffic: `a_download_goes_on_though_another_device_has_overtaken_its_channels_renewal`. Having the relay take older proofs would undo its limit of one check for each renewal.
- **A fourth.** 2 runs of 8 still stalled. We suspected that limit of 3, but a trace showed that the relay never reported a shortage. A device that takes a channel over leaves the other's unpaid bytes on it as debt, which can use up its deposit. A relay acts on that after 1.5 s of shortage, and each turn, every 0.8 s, began that wait again. We let a turn that brings no credit keep the shortage, and six runs stalled for at most 2 s. But a returned channel then never told its client that it was unblocked, and `connections_that_share_a_channel_have_one_credit_window_between_them` failed, so we undid it. The third cause was found by reading, so this one may explain the earlier stalls too.
- **Its fix.** A turn that brings no credit keeps a shortage whose wait is still running. If the wait ran out between turns, when the debt was away with the channel, the relay acts on it as the turn begins, and ends it. Keeping only the start was not enough on paper, since every wait could then end between turns. `copies_that_take_turns_spend_a_deposit_which_lost_debt_has_taken_up` shows it, and the other test is unchanged.
- **Cost.** The other device's bytes in flight can be taken for lost, so a relay may send past the deposit. The credit window still bounds its loss.
- **Result.** In three runs side by side, of about 10 GB each, the longest stall was 1 s.
