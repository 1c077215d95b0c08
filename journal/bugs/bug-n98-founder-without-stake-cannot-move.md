# N98: A restart's founder cannot publish a new address

**Fixed.**

- **Found by** a tester of the operator's tools, on reading.
- **How it showed.** A restart's founder needs no stake, but the only order that gives an address was refused under 1 TB. If it moved, relays and users could not find it.
- **Cause.** Renewing a bond took the least stake of a new one.
- **Fix.** A validator that is not leaving may renew its bond with the stake that it has, which `wallet stake validator` now does by default.
- **Tests.** `a_restarts_founder_needs_no_stake_to_give_its_address_unless_it_has_left`, and a last step in `two_survivors_of_four_restart_the_network_and_nobody_loses_anything`. The first fails without the ledger's change, and the second without the command's.
- **Cost.** A rule of the ledger changed. The command reads the account first.
- **Tries at breaking it.** A founder that has left, and a stranger, still need the whole stake.
  A tester ran a restart in which a founder with no stake and a survivor each moved. Both were listed anew.
