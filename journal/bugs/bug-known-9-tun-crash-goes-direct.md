# known 9: After a crash under the TUN, traffic goes directly

**Fixed.**

- **Found by** an outside test.
- **How it showed.** A site saw the user's address 1.1 s after a kill.
- **Cause.** A helper shell removed the rules when the client ended. Nor was anything blocked before the join, or for forwarded packets.
- **Fix.** The shell is gone: only a clean stop or the switch releases the machine. The filter is set before the client starts, and replaces an old one in one step. A root client that finds an abandoned filter turns its TUN on. Forwarded packets are marked into the TUN.
- **Tests.** `a_covered_machine_stays_offline_after_a_crash`, `a_containers_traffic_goes_through_the_tun`.
- **Cost.** The machine is offline after a crash, and during a join. Containers' traffic is now paid for.
- **apps lead, fixed.** After a crash only the plain table was left, and `nft flush ruleset` took it. [Routes now fail closed too](../routes-fail-closed.md), and the way back is `tollgate client --go-direct`. Tests: `a_covered_machine_stays_offline_after_a_crash_and_a_firewall_reload`, `a_machine_stays_offline_after_a_crash_during_a_join_and_a_firewall_reload`.
