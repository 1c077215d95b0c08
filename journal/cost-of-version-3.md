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

## After the later fixes

These added a write for each receipt at clients and relays, a file for each block that reads from disk, a lock in the relay's scheduler, and the indexes of idle channels.
We ran the same way, in turns. The flood is at ab9b6092, and the rest at 7edc3597, which comes before the relay's write for each receipt.

    tollgate-lab crowd --newcomers-per-s 1000 --regulars-per-s 200 --seconds 20 --warm-up-s 5 --out crowd

| | c20f3a7e | Version 3 |
| --- | --- | --- |
| Flood: receipts a second, thousands | 237, 222, 244, 189 | 255, 243, 160, 175 |
| Flood: the wait for the host's CPUs, s | 0.1, 2.1, 1.8, 30.7 | 0.4, 1.0, 70.9, 46.7 |
| Crowd: a newcomer's first byte, 99th percentile, s | 4.51, 4.57, 4.52 | 4.54, 4.57, 4.54 |
| Crowd: a validator's cores | 1.76, 1.87, 1.85 | 1.86, 1.88, 1.87 |
| A relay's CPU, s/GB | 13.6, 13.6, 12.8 | 12.9, 14.6, 14.1 |
| Its clients' CPU, s/GB | 47.0, 51.4, 44.0 | 47.3, 54.2, 51.9 |

The flood follows the host's load, not the commit: both quiet runs of version 3 match or beat c20f3a7e's. So the 12% above was probably the host's too.
The relay's median is 4% higher, and the clients' 10%. The ranges overlap, but the clients have now been higher twice.

At f3f727ed, with the relay's write for each receipt, four more runs gave a relay 13.2 to 15.0 s/GB against 11.6 to 14.0, and its clients 47.0 to 51.0 against 46.3 to 53.3. Both medians are 4% higher, and within the old ranges.

At 70966e66, which adds the wait for absent probers to settlement and three locks to each of an exit's streams, three runs in turns gave:

| | c20f3a7e | Version 3 |
| --- | --- | --- |
| Flood: receipts a second, thousands | 232, 191, 224 | 250, 223, 206 |
| A relay's CPU, s/GB | 13.4, 14.6, 13.6 | 15.7, 15.4, 15.4 |
| Its clients' CPU, s/GB | 46.6, 47.3, 53.9 | 62.8, 55.6, 56.9 |
| The shadowsocks server in the same run, s/GB | 4.0, 4.5, 4.7 | 5.7, 4.5, 4.2 |

The flood's median is unchanged. The relay's is 13% higher and the clients' 20%, and this time the ranges do not overlap. We did not profile it.

At 6ba3ff08, three more runs in turns gave a relay 14.9, 13.9 and 13.5 s/GB against 12.8, 12.9 and 13.5, and its clients 46.3, 48.7 and 46.2 against 46.1, 46.6 and 55.5. So the relay's median is 8% higher, and the clients' is unchanged. That command sends no UDP, whose flows gained a clock read for each datagram and were not timed.
