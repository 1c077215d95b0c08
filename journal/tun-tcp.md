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

The peer is on the same machine, so it needs no congestion control, reassembly or estimate of the round trip. It has one timer, and one rule that a fuzz test checks: the timer runs while anything is unacknowledged. smoltcp still reads and writes the headers.

## Left

Go-back-N with no congestion control suits a hotspot's lossy radio poorly. That has not been measured.
