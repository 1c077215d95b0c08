# N119: After the ledger's time falls behind, a relay that moves with an empty disk is ignored

**Fixed.**

- **Found by** a tester of the fix for N83.
- **How it showed.** After a halt of 150 s that the ledger did not count, the relay's score was withheld for 13 epochs of 10 s, and a new user waited 144 s. Its `/health` said 200.
- **Cause.** A descriptor's serial is a time, and one announcement in the halt left it ahead of the ledger's. An empty disk starts from the ledger's time, and the directory drops the lower serial in silence.
- **Fix.** A validator answers `Outranked`. If any does, the relay locates itself, and goes on from the highest serial that bears its own signature. The answer does not hold that descriptor, since anyone who has an old one can announce it again.
  A lapsed descriptor outranks too. Otherwise a restore would take the secret of the older one, and clients that know its serial would ignore the new.
- **Tests.** `a_relay_whose_serial_ran_ahead_of_the_ledger_is_heard_after_it_loses_its_disk`, and `a_relay_with_an_empty_disk_goes_on_from_its_own_serial_however_far_ahead_and_no_liars`, in which the one validator that knows is away at first and another lies.
- **Cost.** A new error in the protocol. A liar can make a relay send one more request with each announcement.
- **Tries at breaking it.** A later tester's wiped and moved relay served within 9 s, after the validators' clocks had been an hour ahead, or its own a year.
