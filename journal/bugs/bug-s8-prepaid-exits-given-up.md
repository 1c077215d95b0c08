# S8: A two-hop client gives up prepaid channels in a partition

**Fixed.**

- **How it showed.** After 25 s with no path, a client dialled its prepaid exits to make first hops of them, and abandoned their channels. It was only offline. 18 seeds in 200 did so in a partition.
- **Cause.** It was a bet that the first hops were blocked and the ledger was up. The channels are lost at the dial, since even an unanswered one may show the exit the user's address.
- **Fix.** A prepaid exit is not dialled, but for [N26](bug-n26-locked-out-beside-prepaid-exits.md)'s last resort after half an hour. Others still are. Betting only on evidence was considered, and there is none to be had: a censor that drops packets looks like being offline,
  and a first hop that answers but reaches nothing looks like a split of the network.
- **Tests.** `without_the_ledger_two_hops_keep_their_prepaid_exits_while_the_user_is_offline`, which is the first case. The simulation now counts such a dial as a violation.
- **A reviewer's verdict on the changed tests.** The rule is that no prepaid channel is given up while that can gain nothing. In the two old tests it did gain a path, so their outcome was not wrong in itself.
  But until it dials, a client cannot tell their worlds from the first case, so their limit of a minute had to go. The new ones are as strict on exposure, and stricter on channels. They and `Lockout` are weaker on service,
  and what they no longer owe is a new bug, [N26](bug-n26-locked-out-beside-prepaid-exits.md), whose test is the old one with an hour's limit. `Lockout` excuses nothing else, and `Exposure` is only stricter.
  Two older rules showed an exit the user's address in order to keep going: [N27](bug-n27-last-exit-saw-the-address.md).
- **Cost.** Availability. A two-hop user who can reach none of the relays that she knows, except her prepaid exits, has no path for half an hour. She used to have one in 25 to 60 s.
- **Tests that demanded the bet,** for a reviewer to check. `…_gives_up_its_prepaid_exit_for_one` is now `…_dials_only_an_exit_that_is_not_prepaid`. `…_costs_one_only_if_it_has_lost_the_ledger_too` is now `…_costs_no_prepaid_one`.
  The simulation's `Lockout` no longer owes a path whose first hop is a prepaid exit.
- **Tries at breaking it.** A tester kept ten users offline for 70 to 140 s with the ledger paused, through restarts and lost files. None dialled a prepaid exit. Two who had lost their lists of relays were not served, which is probably [N140](bug-n140-return-in-an-outage.md).
