# copies 3: After a restart of the network, an id that a device on c20f3a7e paid is paid again

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One key was on two devices. The upgraded one made a named payment, and the other then paid an `--id` or a list. The network was restarted with no loss. The upgraded device paid the same again, with no question.
- **Cause.** [handover 2's fix](bug-handover-2-restart-hides-a-restore.md) asked whether a restart had begun the log of the first named payment, since nothing unnamed was thought to follow that payment. [handover 3](bug-handover-3-old-device-pays-an-id.md) showed that it can, but its fix left that line alone.
- **Fix.** The guard asks whether a restart began the account's present log.
- **Test.** `a_restart_after_a_named_payment_may_hide_what_an_old_device_paid_in_between`.
- **Cost.** On a network that was founded before version 3 and then restarted, a key whose first named payment is under a week old is asked once about each new id or list, even if it has only one device.
- **Limit.** The guard still ends a week after the first named payment. That is what is left of handover 3.
