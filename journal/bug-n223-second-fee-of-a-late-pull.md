# N223: A prober that is killed after a long pull loses one opening fee

**Open.** On a network with hardly any users, a prober that is killed between a long pull and its report loses the opening fee of its second channel, 1 MiB, to the other probers.

- **Found by** a tester of the ledger.
- **How it showed.** With five probers and no users, one was killed after its pull, and disclosed it in the next epoch. It ended 1,048,507 short, and without the kill it lost nothing.
- **Cause.** A pull of over 63 MiB takes a second channel. The ledger keeps back one opening fee for each unused allowance, and pays the rest out. A refund is cut to the fees that there are, and the shortfall is forgotten.
- **Fix.** None was kept. Keeping back two fees for each unused allowance was tried, and passed the test below. But probers then earned nothing in two tests of their pay, in which few users open channels.
  What is left to try is to keep a short refund as a claim on later fees, which changes the ledger's state.
- **Tests.** Expected to fail: `both_opening_fees_of_a_pull_go_back_though_it_is_disclosed_an_epoch_late`.
- **Cost.** None.
- **Tries at breaking it.** The tester also saw that a probe's change of under 64 KiB is not refunded if its channel is disclosed while open, and that a relay whose account holds just its debt repays 98% of it in each epoch.
