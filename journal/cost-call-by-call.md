# What a relay and a client cost beside shadowsocks-rust, call by call

**All three targets are missed, and nothing was changed.** These are runs of d3e4aa82 and shadowsocks-rust 1.25.0, in turns on loopback, on 12 reserved cores of a virtual machine whose other 20 were overloaded. We saw other processes on the reserved cores too.

| Over shadowsocks-rust's | Target | Runs |
| --- | ---: | --- |
| A relay's CPU, with 100 users at 2 Mbps | 1.5 | 3.53, 3.05, 3.27 |
| Their clients' CPU | 3 | 8.6, 7.4, 10.3 |
| A first byte | 1.0 | 1.32, 1.45, 1.37, and an hour later 1.16, 1.04, 1.10 |

The first run of `scripts/relay-cpu` ended with "a download has stalled" before its first figures, at a load average of 370. It kept no logs, so we do not know which system stalled. The second run gave the figures.

## For each 16 kB that a site writes

That is about 12 packets. The counts are from `perf stat` on the server and on 10 of the clients, and are the mean of two turns of 8 s. The CPU is that of the three turns above, divided as one profile was.

| | Relay | `ssserver` | Client | `sslocal` |
| --- | ---: | ---: | ---: | ---: |
| System calls | 7.1 | 3.2 | 11.7 | 5.7 |
| Of those, `epoll_wait` | 2.9 | 1.0 | 5.8 | 1.2 |
| Reads from sockets | 2.3 | 1.0 | 1.4 | 3.1 |
| Writes to sockets | 1.5 | 1.0 | 2.5 | 1.0 |
| Context switches | 1.6 | 1.0 | 4.4 | 1.2 |
| Other writes, to files or to wake a thread | 0.02 | 0 | 0.43 | 0.01 |
| `fsync` | 0.002 | 0 | 0.02 | 0 |
| CPU in the kernel, µs | 96 | 56 | 310 | 81 |
| CPU in user space, µs | 139 | 16 | 770 | 44 |

- **The relay's gap is three quarters in user space.** With no system call at all it would still cost 1.9 times what `ssserver` does. Receipts' signatures are about 6% of its samples, encryption 2%, and no other function of ours has 2%.
- **A session over UDP does TCP's work in our process.** The client sends 1.5 datagrams for each write, which the relay must wake up for and read. For shadowsocks the kernel handles acknowledgements with no wake-up.
- **The client sleeps 4.4 times for 1.4 reads,** so about three of its wake-ups bring no data. We take them for timers, and did not trace which.
- **A fifth of the clients' samples were proofs of work,** in the one profile. So that turn included requests to the ledger, and the clients' ratio is not only the cost of carrying.
- **Disks are not the cause.** A relay syncs once in about 10 MB. A client also opened 0.4 files for each write, which we did not trace.

So the relay's target needs fewer turns of the session for each write, and not cheaper calls. The client's timers are the place to begin.

## The first byte did not go from 1.0 to 1.4

c20f3a7e had been measured at 0.95 to 1.14, and a later program at 1.34 to 1.41, at different times. In turns, the older one is the slowest:

| Over shadowsocks-rust's | `against_shadowsocks.py` | All four at once, 150 fetches each |
| --- | --- | --- |
| c20f3a7e | 1.17, 1.23, 1.22 | 1.23, 1.20, 1.22 |
| a99c1319 | 1.00, 1.15, 1.02 | 1.10, 1.07, 1.06 |
| d3e4aa82 | 1.16, 1.04, 1.10 | 1.12, 1.11, 1.09 |

An hour before, with more load on those cores, the second column was 1.22 to 1.33, 1.08 to 1.24 and 1.03 to 1.18. The same program gave both 1.04 and 1.45, so the machine's state moves this ratio more than any release has.

The 0.2 ms that remain are mostly before the SOCKS reply: curl has it after 0.77 to 0.80 ms, against 0.63 to 0.66. The client opens the stream and sends its request to the relay first. [Replying first](relay-speed.md#a-third-look-with-multipath-and-padding) was tried, and only moved the wait.

**Wrong guess.** Since a99c1319 a client writes its signed total to a file, about twice for each small request. In traces of 99 requests, the median one has no such write before its first byte.
