# N186: After a restart, one forked folder spreads the fork's epochs

**Fixed.**

- **Found by** a tester of the remedy for [N148](bug-n148-fork-adopted.md).
- **How it showed.** Three of four validators forked as in [N81](bug-n81-founders-begin-a-second-log.md), and the network was restarted from the real log. One of the three kept its `data`. It served the fork's epochs, the emptied ones fetched a mixture, `tollgate verify` failed, and a real epoch was lost with the fourth's disk.
- **Cause.** Any file was believed that was certified for its epoch's number, as a fork's are.
- **Fix.** In a restarted network, a validator follows the chain of roots back from its ledger's. It moves aside a file that is off the chain, and takes from peers only the one that is on it. Until the chain has reached an inherited epoch, it does not show that one, and says that it is backfilling.
- **Tests.** `a_forks_inherited_epochs_are_never_shown_and_give_way_to_the_ledgers_own`. In the first case, run again, all four had the real epochs, before and after the fourth's disk was replaced, and `verify` passed.
- **Cost.** There, each start reads the head of every epoch's file, and a root of each inherited epoch stays in memory. While an epoch is being fetched, as when its rows are damaged and a founder is away, the inherited ones before it are not shown either.
- **Tries at breaking it.** A tester damaged the rows of the real survivor's file. Its repair came after the chain had passed, took the fork's file, and wrote it over the only true summary.
  Now the linked roots are kept, and a damaged file waits for its root before it is replaced: `an_inherited_epoch_with_damaged_rows_is_not_repaired_from_a_fork`. In that case, run again, no fork's epoch was shown and `verify` passed, though the survivor still answered 503 for that epoch at the first look.
  On reading: the epochs before one that is [lost](bug-n164-damaged-before-a-restart.md) cannot be linked, and are shown on their certificates alone. For a network that was never restarted, see [N213](bug-n213-epochs-fetched-from-a-fork.md).
  The tester then kept three forked folders and damaged a late epoch, which the handover therefore carried. All three panicked at every start. That file is now moved aside too: `a_forks_file_gives_way_to_an_inherited_epoch_that_is_settled_again`.
  Run again, that case showed one more hole. While the survivor took a later damaged epoch for lost, it repaired an earlier one from a fork, and the only true summary was gone. Now only the chain can overrule a summary that is still sound: `the_only_true_summary_is_not_overwritten_while_a_later_epoch_is_in_doubt`.
  The tester also read that a `.damaged` file is put back without a look at its root, which would take a fork's file that could not be read at a start. That was shown later, and fixed: [N213](bug-n213-epochs-fetched-from-a-fork.md).
  With both changes, that case kept every real epoch, and `verify` passed, 3 times of 3.
  Another tester then kept two or three forked folders, with several epochs' rows damaged or the survivor late. No fork's epoch was seen, and `verify` passed. That tester also found that the first test's limit had gone from 20 to 30 s, and it was put back.
  A reviewer compared that test with its first version: it again reboots the same three validators with the same files, looks 400 times in 20 s, and makes the same assertions.
