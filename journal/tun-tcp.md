# The TUN's own TCP

## The problem

smoltcp 0.14.0, its newest release, [cut uploads](bugs/bug-traffic-1-tun-upload-loses-its-end.md) and [hung downloads](bugs/bug-traffic-5-tun-download-hangs.md).
Four tests were written against the kernel's TCP, through a real TUN, with random sizes, windows, pauses, half-closes and lost packets. smoltcp failed all four.

## Options

| Option | Verdict |
| --- | --- |
| Hand smoltcp the FIN apart, and close only when all is acknowledged | Not built. By reading, it would leave the retransmission timer that is lost when a shut window opens. |
| A patched copy of smoltcp | Not built. It is a whole stack to keep, for one passive socket. |
| Rewrite packets towards a kernel listener | Ruled out [before](whole-device.md): a host firewall breaks it. |
| A passive TCP of our own | Chosen. It passes the four tests, each in under 5 s. |

It first had no congestion control, reassembly or estimate of the round trip, since its peer was taken to be on the same machine. It has one timer, and one rule that a fuzz test checks: the timer runs while anything is unacknowledged. smoltcp still reads and writes the headers.

## A hotspot's guests

That guess was wrong: the rules also send in what the machine forwards. An outside test found two faults, and reading showed two more in UDP. Each figure is one run with real programs, on a busy machine.

| Case | Before | After | The change |
| --- | --- | --- | --- |
| 4 MB down at 20 Mbps and 1% loss (1.7 s with no loss) | 7.7 s | 1.7 s | Repair only the gaps that SACK shows, under a congestion window |
| The same, up | 19.0 s | 1.7 s | Keep early segments, and send SACK |
| 1 MB behind a link of 1,420 bytes | Nothing in 30 s | 0.2 s | Obey "fragmentation needed" and "packet too big" |
| A guest's datagram that needs fragments, in either family | Lost | Echoed, up to 60 kB | Join fragments, and let answers be split |

Two sockets on virtual time, with 20 Mbps and a round trip of 4 ms, take 1.03 times the link's own time with no loss, 1.04 at 1% and 1.36 at 5% (a model, means of 3 seeds). For the machine's own programs, 400 MB took 0.78, 0.82 and 0.86 s of CPU before, and 0.78, 0.85 and 1.16 s after (in turns, lightly optimised builds, a busy machine). The gains of SACK and of the congestion window were not measured apart.

| Choice | Rejected, and not built |
| --- | --- |
| Any gap below a SACK block is lost. A home's links seldom reorder, and a needless repeat is not paid for. | RACK, which needs a record for each segment and a second timer |
| A congestion window, and a timeout that follows the round trip | SACK alone. Each connection would put 256 kB into a slow guest's queue, and a fixed 200 ms would then repeat all of it. |
| IPv4 answers have no DF bit. IPv6 answers over 1,280 bytes are always split. | A table of each guest's MTU. It loses the first large datagram, and needs expiry. Splitting costs little, since only programs that use bare addresses reach the TUN over IPv6. |
| ICMP errors set the segment size | Clamping MSS in nftables, which sees only the first link, and is not there on a phone |

Tests: `a_guest_behind_a_narrow_lossy_link_has_tcp_and_large_datagrams_in_both_families` and `a_lossy_link_or_a_short_queue_is_kept_nearly_full`. The first fails without these changes, in its TCP and in each family's UDP.

## Left

A lost last segment waits for the timeout of 200 ms, since there is no tail loss probe. A narrow link whose ICMP errors are filtered still hangs a download (RFC 4821 would mend it). No real radio has been tried.
