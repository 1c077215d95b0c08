# N223: A prober that is killed after a long pull loses one opening fee

**Fixed.** A refund that the fees cannot cover is made up from later fees, before any prober is paid.

- **Found by** a tester of the ledger.
- **How it showed.** With five probers and no users, one was killed after its pull, and disclosed it in the next epoch. It ended 1,048,507 short, and without the kill it lost nothing.
- **Cause.** A pull of over 63 MiB takes a second channel. The ledger keeps back one opening fee for each unused allowance, and pays the rest out. A refund is cut to the fees that there are, and the shortfall is forgotten.
- **Fix.** The ledger notes what each prober is short of, and each settlement repays that first. The fee on a relay's debt is carried likewise.
  Keeping back two fees for each unused allowance was tried before, and left probers with no pay where few users open channels. Repaying only from fees above the reserve failed the test below: unused allowances kept the reserve above all the fees.
- **Tests.** `both_opening_fees_of_a_pull_go_back_though_it_is_disclosed_an_epoch_late`.
- **Cost.** 40 bytes for each prober that is short. With no users at all, the shortfall passes to whoever next discloses late.
- **Tries at breaking it.** The tester also saw that a probe's change of under 64 KiB is not refunded if its channel is disclosed while open, and that a relay whose account holds just its debt repays 98% of it in each epoch.
