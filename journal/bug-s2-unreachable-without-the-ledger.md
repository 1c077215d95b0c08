# S2: With no ledger, a relay behind NAT that restarts, or any that moves, cannot be reached

**Partly fixed.** A relay that moves to an IP prefix (/24 or /48) that the validators have never certified cannot be reached until they have a quorum again, though its users have prepaid. One that moves during a halt and also loses its disk is found only after as long again as the halt had lasted.

- **How it showed.** With 132 MB prepaid, no page came in 90 s after a relay behind NAT or its rendezvous had restarted, or after a relay had changed its port.
- **Cause.** Standing by and announcing were the last steps of registering, which waits for the log. No rendezvous was kept on disk.
- **Fix.** The mapped port or the rendezvous is kept in `data/ingress`. A task that never asks the ledger opens it at a start, and again whenever it is lost. A registration that takes over 2 s no longer holds up the announcement.
  A restarted relay also keeps renewing its mapped port, which it used to take for a forwarded one.
  A descriptor's serial is the ledger's time, which a killed relay did not know, so validators dropped its announcements as old. It now asks for the tip first, and keeps its last serial in `data/serial`.
  Without that file it would have to learn the serial from the directory, whose answer does not carry it.
  The new prefix has not been tried: a descriptor needs its prefix's certificate, and that takes a quorum's signature. One way is to let a client that holds a channel take an uncertified public address from its relay.
- **Tests.** `without_the_ledger_a_relay_behind_nat_serves_again_after_a_restart`, `…goes_back_to_a_rendezvous_that_was_silent`, `with_no_quorum_a_relay_announces_its_new_port`. For the serial, `with_no_quorum_a_relay_that_has_lost_its_disk_outranks_its_last_descriptor` and `a_killed_relay_outranks_a_descriptor…`. Expected to fail: `a_relay_that_has_lost_its_disk_outranks_a_descriptor_that_is_newer_than_the_halted_ledger`, and `with_no_quorum_a_relay_announces_an_address_in_a_prefix_that_was_never_certified`. No test restores a mapped port.
- **Cost.** Two new files, one of them written at each announcement. While the log is slow, each try at registering makes three more requests.
- **Tries at breaking it.** Run with real processes, a killed relay on a new port got no page in 90 s. That was the serial, which the tests' directory ignored. With the fix above a page came in 15 s, and in 3 s for a restart behind NAT. Restoring a mapped port was only read.
  `data/serial` was only read. A serial is saved before it is announced, the directory sets no upper bound that it could pass, and a damaged file is as a lost one. Nothing new was found.
