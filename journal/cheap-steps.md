# Cheap steps in the data plane, before its redesign

## The problem

On links like its users', a page over two hops took 1.4 to 1.8 times as long as with QUIC through two relays. On loopback a relay had lost about a third of its speed since the fixes of S5 and N120.
Four small changes were proposed. The question was how much they give, and so how much only a new session can.

## What each gave

Old and new programs ran side by side or in turns, three times each, on 3 cores of a machine whose load was about 50. The two changes were in one build, but they do not meet:
the flight window exists only behind a first hop, and frames pass 64 KiB only above 4 Mbps, and matter only far above that.

**1. Frames of up to 254 KiB, for 64.** One stream on loopback, as a ratio to shadowsocks-rust in the same run:

| | Speed | Relay's CPU | First byte |
| --- | --- | --- | --- |
| Before | 0.65, 0.69, 0.71 | 1.79, 1.61, 1.61 | 1.10, 1.10, 1.12 |
| After | 0.86, 0.80, 0.81 | 1.40, 1.47, 1.41 | 1.12, 1.19, 1.17 |
| Target | 0.9 | 1.15 | |

On a quiet machine the same constant had won all of the loss back. Here it did not, and the load may be why.

**2. The flight window keeps its peak for 3 s: built, and removed.** Two hops, medians of three runs:

| Link | Page, s | Bulk, Mbps | First byte beside a download, ms |
| --- | --- | --- | --- |
| 200 ms, 1% loss, 20 Mbps | 3.71 → 2.61 | 15.4 → 17.5 | 824 → **1,014** |
| 300 ms, 5% loss, 10 Mbps | 11.1 → 9.5 | 5.6 → 7.9 | 1,650 → **1,925** |

The last column is one price, and one ordered stream cannot avoid it: a window that fills the way also queues in it. The simulation showed a worse one. When a first hop lost most of its link, a user got nothing for 30 s in 1 draw of 8,
and behind a crawling first hop two connections were cut off. So it was removed; it is the commit "session: keep the flight window through pauses of a few seconds".
A first version restarted the 3 s when the peak expired, and so kept a part of it for 6 s. The test of a way that slows while idle caught that.

## Not done in the old session

- **Large frames in a crowd.** Dropping the division by the number of sessions took a relay with 200 busy users from 7.7 to 2.05 CPU seconds a gigabyte. But N120's stalls come from frames that were written *before* the link fell,
  when nothing says that it will. So "only on a pressed link" would undo that fix.
- **3. A connection with no bulk, for datagrams and new streams,** and **4. leaving a silent exit after 3 s.** A stream cannot change its connection in the old session, so step 3 is most of a new multiplexer.
  Both steps went into the prototypes of the new session instead.
