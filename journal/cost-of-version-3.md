# What version 3's fixes cost

Several fixes touched hot paths: a validator's standing at each vote, a hash of each block, the witnesses' copies, the check of each frame, and the queue of datagrams.
We ran c20f3a7e and 9d79b035 in turns, three times each, on 32 cores of an otherwise idle virtual machine.

    tollgate-lab flood --channels 1000000 --relays 20000 --out flood    # and with --witnesses 4
    scripts/relay-cpu $PWD/target/release/tollgate --users 100 --turns 1

| | c20f3a7e | 9d79b035 |
| --- | --- | --- |
| Receipts a second, thousands | 238, 239, 230 | 210, 179, 234 |
| The same with four witnesses | It cannot run that | 213, 221, 216 |
| A validator's CPU for a receipt, µs | 28.8, 29.0, 29.7 | 31.6, 33.9, 29.5 |
| A relay's CPU, s/GB | 12.5, 14.7, 13.1 | 14.0, 12.1, 13.4 |
| Its clients' CPU, s/GB | 44.3, 46.6, 44.6 | 48.1, 44.4, 52.5 |
| The machine's wait for its host's CPUs, s | 1.6, 2.1, 1.9 | 10.4, 26.6, 4.6 |

The flood's median fell by 12%. Its slow runs are those in which the host was busy, and the quietest matches c20f3a7e, so the true cost may be less. It was not profiled.
With witnesses, who now store every block, the median is 9% under c20f3a7e's with none. The relay is within the old range, and the clients' median is 8% higher.
The TUN's [new TCP](tun-tcp.md) was not timed.
