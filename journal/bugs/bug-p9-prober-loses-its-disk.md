# P9: A relay is paid for probes when their prober loses its disk

**Fixed.**

- **How it showed.** Probers that came back at once with empty disks left a relay with no users 4.6 MB richer.
- **Cause.** The prober probed again before its wallet had found the first channel, and the ledger kept no allowance that had been drawn on. A channel that had closed meanwhile was never disclosed at all.
- **Fix.** The ledger keeps every allowance for 12 epochs. A prober reads its wallet back before it probes, and skips the relays to which it already has a channel from that epoch, since an allowance covers one probe. At the start of each epoch it discloses every earlier channel that the ledger has not acknowledged in this run, closed ones too.
- **Tests.** `a_channel_that_a_prober_finds_later_goes_back_though_it_disclosed_another_in_time`, `a_prober_that_loses_its_disk_gets_back_a_probe_whose_channel_has_closed_meanwhile`. In the outside check's `paid_probes`, the relay now earns 0.
- **Cost.** A prober that restarts gives no report, in that epoch, on the relays that it had begun to probe. If most probers restart together, more scores are withheld for one epoch. A wallet keeps closed channels for 12 epochs, even beyond its usual 256. After a restart, a probe of one of the prober's own `first_hops` is still taken for that hop's pay ([N21](bug-n21-probe-of-a-first-hop.md), which now has tests).
- **Tries at breaking it.** A reviewer read it, and ran [N9](bug-n9-closed-probe-forgotten.md): a channel that has closed can be disclosed only while the ledger remembers it. The probe of a prober's own first hop, under "Cost", has no test.
