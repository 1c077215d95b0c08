# checks 3: A client gives back a channel during a halt

**Fixed.**

- **Found by** the check of the promises (`P5`, seed 5615). The code is the same at ca70878e.
- **How it showed.** A heavy user had two channels at one relay. 14 s into a halt of 11 epochs she gave one back, with 30.9 MB on it. She spent the other, and 81 s into the halt a download timed out.
- **Cause.** A channel is given back in its last 2 epochs, once another can take over. The ledger had halted just after such an epoch began, and the client first heard of that epoch from the halted ledger. The change could not return, and the channel would not have expired.
- **Fix.** No channel is given back for its age while the newest known block is over an epoch old.
- **Test.** `a_channel_in_its_last_epochs_is_kept_while_the_ledger_is_halted`.
- **Cost.** If the client sees no newer block before the channel expires, its change returns after the claim window, and not in minutes.
- **What is left.** A client cannot tell a halt of under an epoch from an old checkpoint, and one that starts during a halt takes the ledger's last block for the present. Either may give back such a channel, as it would have if the halt had come a moment later. It always keeps the successor.
