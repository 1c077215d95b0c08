# apps 7: A firewall reload deafens a guest's quiet connections

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After `nft flush ruleset`, a site's message had not reached a container in 170 s. The fix of device 1 had caused it. A lead of the same test proved true as well: until the repair, up to 1 s later, a bound socket went round the tunnel. Guests had no filter either.
- **Cause.** Answers may leave only by the link that their guest spoke on. Only the kernel's sets knew that, and the reload took them with the filter.
- **Fix.** The filter has a second copy, in a table that a child `nft` owns, and that no other process can flush. It goes when the client does, so the plain copy still guards a crash. Each look at the rules also copies the sets, and a repair loads the last copy.
- **Tests.** `a_guests_quiet_connection_still_hears_after_a_firewall_reload`, `a_firewall_reload_lets_nothing_out_and_forgets_no_guest_even_before_a_repair`.
- **Cost.** One more process, 2 more runs of `nft` a second, and each packet passes the filter twice. Linux before 5.12 has no owned tables, and so only the repair.
- **Rejected, and wrong guesses.** The copies alone, which miss a guest that first spoke in the last second. Letting answers out by any link after a repair, which is device 1's leak. Rebuilding the sets from the neighbour table, which lacks routed guests. An owner that outlives a crash, since no command could then open the machine.
- **What it broke (ports 6).** The output of `nft list ruleset` names the owned table, so `nft -f` refuses it while the TUN is on. The fix stays, since that is a plain error and the leak was silent. Expected to fail: `a_firewall_that_was_saved_under_the_tun_can_be_loaded_under_it`.
