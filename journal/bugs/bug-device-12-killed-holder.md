# device 12: The held filter goes unnoticed when its process is killed

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After the client's child `nft` was killed, `tollgate_held` never came back. A firewall's reload then left the machine with no filter until the next repair.
- **Cause.** The upkeep looked only at the plain table.
- **Fix.** Each look starts a new holder if a signal has ended the last, and gives it the filter and the known guests. One that exits by itself, as an `nft` with no interactive mode does, is not started again.
- **Tests.** `the_held_filter_comes_back_with_its_guests_when_its_process_is_killed`.
- **Cost.** None. For up to 1 s after the kill there is only the plain table.
- **Rejected, and wrong guesses.** Loading the filter alone. The held table judges first, so with empty sets it would refuse the answers to every quiet guest. Loading the guests in a second transaction: in an outside test, an answer was refused in between, which ended its UDP flow.
