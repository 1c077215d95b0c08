# N166: A probe that is disclosed late goes back less the 2% fee

**Fixed.**

- **Found by** a tester of the core, on reading.
- **How it showed.** In the ledger's tests, a prober got back 49,000 of 50,000 more that it had paid. One that disclosed in time got it all.
- **Cause.** The relay repays what it was paid. The fee on that stayed with the network.
- **Fix.** The fee goes back from the network's fees, which keep enough for all debts before probers are paid. As with opening fees, no more goes back than they hold.
- **Tests.** `a_probe_that_is_named_late_goes_back_whole`.
- **Cost.** A rule of the ledger changed, and no encoding.
- **Tries at breaking it.** With a fee of 20% and a wiped validator, a tester's late prober gained exactly the 195,803 bytes that were returned.
