# swaps 20: a suspended `wallet sell` stops the relay's swaps

**Fixed.**

- **Found by.** An outside test.
- **How it showed.** After Ctrl-Z the relay did nothing for 3 hours, and logged nothing.
- **Cause.** A process held the folder's lock for a whole round, and the others took that for success.
- **Fix.** They wait 5 s for their turn, and then go on. Writes have a lock of their own, which is never held across a request, and change a swap only if it is as the writer read it.
- **Tests.** `on_anvil_a_sale_goes_on_with_damaged_files_and_beside_a_suspended_command`.
- **Cost.** A command that is suspended in the middle of a write still blocks other writes, and the relay says so.
