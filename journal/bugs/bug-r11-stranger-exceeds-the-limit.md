# R11: A stranger pushes a relay over its speed limit, outside its quota

**Fixed.**

- **How it showed.** With HTTP/2 pings and no channel, a relay of 1 Mbps sent 4 Mbps, and its quota counted nothing.
- **Cause.** Only payload asked the scheduler. Pongs, ledger replies and handshakes were limited by CPU time or by their number, and after one fee pongs by nothing.
- **Fix.** All that a connection writes beyond its payload is charged to its channel or its address: 1/16 of the limit each, and 1/8 for all. An overdrawn connection waits, since dropping it would hurt honest users on a slow relay.
  Those bytes count against the quota, and payload's quanta make room for them. The cover site keeps its own 1/20.
- **Tests.** `a_stranger_cannot_make_a_relay_send_faster_than_its_limit` passes. It divided by 10 s however long it ran, and a relay that holds back also reads slowly, so it now stops at 10 s. It also asserts the quota's count. New: the three tests in `carry/overhead.rs`.
- **Cost.** A stranger can take 1/8 of a relay's speed, from probes too, and use up its quota. On a relay of 20 Mbps, ledger replies to one address get 156 kB a second. Each of many addresses keeps 1/1,600 of the limit during a flood.
- **Tries at breaking it.** The limiter was run under floods while newcomers came, which found [N25](bug-n25-flood-holds-up-newcomers.md). By reading, payload and its framing never wait, also on a resumed session. The changed test is as strict: it measures the 10 s that it divides by, against the same bound.
