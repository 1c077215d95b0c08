# A queue that starves TCP while UDP flows

## The problem

In [seed 7303](promise-check.md#lanes-refunds-campaigns-and-swaps) of the outside check, 3 of 9 users of a relay that fell to 300 kbps got nothing for 36 to 54 s. The link was full of packets of 95 bytes on average.

We ran that trial alone, with the relays just restarted, and captured every packet. Up to half of the link was the exit's **bare TCP acknowledgements to the site**: 20,000 in 75 s.
They acknowledged real downloads. Users got 384 MB through three links that passed 8 MB, because the trial limits only TCP, and their sessions had [UDP lanes](udp-lanes.md).

A lost acknowledgement slows nobody, so they kept the queue full. It counts bytes, so it had room for the next 66 and almost never for 1,500.
Whoever needed TCP got nothing: a handshake, a second hop, or a session that had no UDP lane yet. The estimator goes by the better half of the traffic, which saw a link with room.

So the trial no longer makes the link that it means to. But an operator's `tc` rule for TCP's ports makes the same one, so we fixed the relay, and also ran a copy that limits UDP too.

## Options

Only the last was built.

| Option | Against it |
| --- | --- |
| Pool TCP's signals apart from UDP's, and take the worse | A few users could stage it. A starved socket delivers nothing, and so gives no signal. |
| Read a queue from sites' round trips | The receiver's estimate rises whenever a site pauses. |
| Cap sites' receive windows | With a short round trip even 16 KiB fills the queue, and a long one needs far more. |
| Send short TCP segments | A new signature, and the queue stays full. |
| Slow the round-robin when the machine's own queue refuses a socket's packets while UDP loses under 4% | It does nothing for a limit in a router. |

A refusal shows in `TCP_INFO` as a segment that was sent, and is neither delivered nor in flight. Two in a row cut the round-robin to 1/16 of the link, or 1 Mbps, for 5 s.
A socket can renew that for only 10 s, since a local firewall refuses in the same way. Probes are not slowed.

## Results

These are single runs of 75 s with 11 users on a busy machine, and two or three slow relays. Old and new did not run in turns.

| Limited | Build | Links, in kbps and loss | Longest silence in each run, s | Packets dropped by each link |
| --- | --- | --- | --- | --- |
| TCP | Before | 300, 5%; 600, 5% | 28; under 10 | 11,000 to 23,000 in the first |
| TCP | After | 300 with 0, 5, 5, 15, 15 and 15% | 15, under 10, under 10, 12, under 10, 15 | 2,700 to 6,300 |
| Both | Before | 300, 5%; 600, 5% | 21; **48** | 1,100 to 4,800 |
| Both | After | 300, 5% three times; 300, none twice; 600, 5% | **33**, 15, 16; 17, 28; 11 | 1,600 to 5,600 |

Later runs had only one slow relay, of 300 kbps, as seed 7303 had.

| Limited | Loss | Longest silence in each run, s |
| --- | --- | --- |
| TCP | 5%, 5%, none | Under 10, 11, 21 |
| Both | None, 15% | 57, 31. Those two users had no channel there for much of it. The next longest were 21 and 23. |
| Both, with the rule below | None, 15% | 17, 27 |

In the run of 57 s the crowd's loss outlasted the estimator's deepest cut. So 53% became its baseline, and it stopped pacing and holding anything. It now takes no baseline while its own queue starves a socket.

The outside check's short `crowded_relays` failed before, with 35 s, and had no silence over 10 s in four runs after.

With both limited, the 48 s fit [N250](bugs/bug-n250-short-chunks-starve-downloads.md), which the later build also fixes. In the first table that copy limited the relay's loopback QUIC server too, which took up to a tenth of the link.

**The cost** falls on users who had escaped the limit. They got 44 to 133 MB in a run, where they had 384.

## What is left

With both limited, one run still had a silence of 33 s, for a two-hop user. That is [S5](bugs/bug-s5-shrinking-link.md).
A one-hop user waited 28 s in the same run, while her socket lost four packets in five to a queue that stayed full. A session's first socket is not held until it has written 32 KiB, which beside a UDP lane may be never.
Uploads to sites and the relay's own ledger requests are not held either, and with 10 s epochs those requests took a tenth of the link.
