# pay 4, 5 and 6: A prober's own faults cost relays their scores

**Fixed.**

- **Found by** an outside test.
- **How it showed.** One dead host made its prober absent from every census (4). A dead origin or a lost source address was reported as the relay's failure, in up to 45 reports of 185 (5). A dead host cost 21 probes of 48, and a dead first hop 50 of 60 (6).
- **Cause.** A flow's result was a report's status or "the machine is lost", so every other fault had to pass for one of those. A lost machine counted as up after 10 s, and a real probe was the check.
- **Fix.** A flow fails with a `Fault`: the prober's, its first hop's, its machine's or the relay's. Only the last becomes a report of failure, and only after the source, the hop and the origin have been checked. Machines answer a check before they get a probe or a share of a census, and lost ones are retried apart from probes. Origins, sources and hops each give way to the next. A probe that lacks one of its machines, or whose machine stood still past its deadline, gives only a floor, and no pull.
- **Tests.** `probers_with_a_dead_host_each_count_with_their_other_machines`, `a_relay_is_not_blamed_once_the_probers_only_origin_has_died`, and four named `…_costs_no_probe_…`.
- **Cost.** One more handshake with each remote machine for each probe. The hosts' protocol has a new version, so a prober and its hosts are upgraded together. A dead first hop locks up a channel at each try, about once in 10 minutes.
- **Rejected.** Checking each origin directly before using it: behind NAT a machine often cannot reach its own public address, and would then probe nobody. So the direct check only assigns blame, and is not believed for an address that failed it while relays got through.
- **What is left.** A machine that dies after it was chosen still loses that probe, or its share of that census.
- **Two siblings, from the same tester's leads.** A machine whose share of a census was all dead relays made its prober absent. Now such machines must have had most of its relays (`a_machine_whose_only_relay_is_down_does_not_make_its_prober_absent`). And addresses were read once an epoch, so a relay that changed its port was called unreachable. Now the prober asks again first (`a_relay_that_has_changed_its_port_since_the_epoch_began_is_probed_at_the_new_one`), which costs validators one read for each probe of a dead relay.
