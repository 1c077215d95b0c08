# apps 7: A firewall reload deafens a guest's quiet connections

**Partly fixed.**

- **Found by** an outside test.
- **How it showed.** After `nft flush ruleset`, a site's message had not reached a container in 170 s. The fix of device 1 had caused it.
- **Cause.** Answers may leave only by the link that their guest spoke on. Only the kernel's sets knew that, and they came back empty.
- **Fix.** Each look at the rules copies the sets, and a repair loads the last copy.
- **Tests.** `a_guests_quiet_connection_still_hears_after_a_firewall_reload`.
- **Rejected.** Letting answers out by any link for a while after a repair, which is device 1's leak.
- **Cost.** 2 more runs of `nft` a second. A guest whose very first packet came in the second before a reload is in no copy, and hears again once it sends.
