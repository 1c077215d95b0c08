# R3: A next hop behind NAT fills its first hop's memory

**Fixed.**

- **How it showed.** 32 streams to the client's own far end grew the first hop by 571 MiB, with 979 kB metered.
- **Cause.** Each QUIC connection had a window of 16 MiB, which went on filling after credit had run out. Callers of a relay behind NAT had the same.
- **Fix.** A relay's QUIC windows start at 64 KiB, and double only while they are read within 4 round trips. They grow out of a pool of 128 MiB, one for next hops and one for callers. Streams to punched next hops have their own limit of 1,024.
  Following the session's credit was the other choice, but it has no bound in all.
- **Tests.** `a_next_hop_behind_nat_cannot_fill_its_first_hops_memory` passes. New: `windows_grow_only_when_they_are_read_quickly_and_no_further_than_their_pool`.
- **Cost.** Whoever drains a pool holds new punched connections to 64 KiB a round trip: 5 Mbps at 100 ms. A client's or prober's own downloads keep the full window.
- **Tries at breaking it.** Only read, for honest users who are slowed. A window doubles each time it is read through, an idle spell costs one doubling, and the downloads of a prober or a one-hop client have no pool. The test is as strict as before.
