# checks 3: A client gives back a channel during a halt

**Fixed.**

- **Found by** the check of the promises (`P5`, seed 5615). The code is the same at ca70878e.
- **How it showed.** A heavy user had two channels at one relay. 14 s into a halt of 11 epochs she gave one back, with 30.9 MB on it. She spent the other, and 81 s into the halt a download timed out.
- **Cause.** A channel is given back in its last 2 epochs, once another can take over. The ledger had halted just after such an epoch began, and the client first heard of that epoch from the halted ledger. The change could not return, and the channel would not have expired.
- **The first fix.** No channel was given back for its age while the newest known block was over an epoch old. But a client cannot tell a halt of under an epoch from an old checkpoint. On seed 9701 it gave back 48 and 245 MiB, 3 and 6 s into a halt of 110 s.
- **Fix.** No channel is given back for its age at all. The relay takes it away and closes it when a certified epoch expires it, and the client then looks for its change. That removes the guess at whether the ledger runs.
- **Tests.** `a_channel_in_its_last_epochs_is_kept_while_the_ledger_is_halted`, which now expects the channel to go at its expiry, and `a_channel_is_kept_through_a_halt_that_begins_at_any_time_before_it_expires`.
- **Cost.** Such a channel's change returns up to 2 epochs later. The user can spend it meanwhile. The simulation's seeds 0 to 29 were clean before and after, with 1,412 and 1,409 failed transfers of about 25,000.
- **Wrong guess.** We thought that deleting the rule was enough. The relay did close the channel, but the wallet counted it as open until it next asked for the epoch, which it does every 3 to 6.
