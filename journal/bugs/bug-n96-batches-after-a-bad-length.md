# N96: One flipped bit hides every later batch in its file, and a restart then loses confirmed transfers

**Fixed.**

- **Found by** a tester of the fix for [N77](bug-n77-blocks-after-a-bad-one.md).
- **How it showed.** N77's case, with the bit in an old batch's length, or a sector zeroed. The survivors exported equal digests at the height of the one that lagged, and the restarted network lacked 23 GB.
- **Cause.** The store stepped from record to record by a length that nothing checked.
- **Fix.** After a bad record it looks for the next whole one at every byte.
- **Tests.** `a_garbled_length_hides_no_other_batch`. The tester's two cases now lose nothing.
- **Cost.** None on a sound disk.
- **Tries at breaking it.** A tester ran huge lengths, lengths that swallow a record, noise, zeros and shifted bytes, and then restarted the network. All 91 transfers survived.
