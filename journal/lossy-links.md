# Lossy links without UDP, outages and a stranded download

The first whole round of the 84 targets on emulated links met 55. We also tried uploads, jitter and bursts of loss, which those targets lack. This entry has the faults, worst first.

*Far* is 200 ms, 1% loss and 20 Mbps, and *hostile* is 300 ms, 5% and 10 Mbps. *Rough* is 200 ms, 30 ms of jitter, 3% loss in bursts of 6, and 10 Mbps down with 1 up.
Pairs are one hop; two hops. Unless more are listed, a figure is one run, with about 12 at a time on 4 cores, and the changed programs were only partly optimised. Pages vary by 10% between runs.

## An exit's outage cut every connection

[A dead exit](failover.md#a-dead-exit) is left after 2.3 s, so one whose own link was down for 4 s lost its connections. The old session had kept them.
At 2.3 s the two look alike, so no one connection can have both. But connections differ in what a reset costs them.

| Option | Verdict |
| --- | --- |
| Wait 12 s for all, as the old session did | Pages, videos' segments and calls wait 10 s for nothing |
| Wait as long as the session's oldest connection is worth | Nearly every user has an old one, for chat, so this is the first option |
| **Reset UDP flows and connections under 20 s old, and keep the session for the rest** | Chosen |

An upload that has ended is kept too, since its application may have left. The 20 s rests on a guess that deaths are twice as common as outages.
With a download and an upload that were 30 s old, an outage of 4 s now cut neither, and paused them for 4.2 to 4.7 s. At 8 s old both were reset after 2.3 s.
**The price is that an older download again waits 12.4 s for an exit that is really dead.** The targets' download is 10 s old when its exit dies, so they do not show this.

## A dead first hop stalled transfers for 12 s

One run in 11 showed it, after UDP had been policed for 20 s. Bytes moved again 0.15 s after the dead hop was given up. That run had no debugging log, so the cause is read from the code, and then planted in a test.

When a jam closes an exit's first lane, the lane through another first hop becomes the first. The client took it to run through the session's own hop, and so dialled the next main lane through the other hop too.
If that one died, the spare lanes still answered, and the pool saw nothing wrong. Now the own hop gets the new main lane, even when it is overloaded if the other is silent.

## A download beside an upload, without UDP

| On *rough* | Download, Mbps |
| --- | --- |
| Plain TCP | 5.8 |
| Before | 0.29, 0.39, 0.54; 0.15, 0.31 |
| The window allows for the acknowledgements' way back | 1.3, 5.6; 1.2 |
| And a brake on the client's socket too (not kept) | 0.66, 0.57; 0.67 |
| And instead the relay's brake rests while the peer uploads | 2.2; 2.6 |

Acknowledgements wait behind the upload on their lane. Both the window and the brake took that for the download's own queue, and shrank until nothing was left.
The brake should have found its cuts futile, but began counting again at each dip of the queue. With UDP the same download got 6.9; 4.5 Mbps.

## One user made her relay "overloaded"

The link's estimator ignores a lone connection, and a minority with trouble of its own. But a lossy user has four connections, and each gave a signal. The relay then paced everyone, and its word closed her spare lanes.
Now only a session's oldest lane gives one. That is the cause behind "session: keep a fast session's spare lanes when its relay says it is overloaded", which stays out.

## Pages and calls without UDP

`ss` showed three ways in which a page's socket fell to a tenth of its link. BBR took an overflow for a policer, or a burst's last repairs for the link's rate. A socket that had once overshot was never restarted.
And the brake cut from the mean rate of a burst's first round, which is mostly idle.

| On *hostile*, where TCP's page takes 7.2 to 8.1 s | Page, s | A call's bad packets, % |
| --- | --- | --- |
| Before | 6.1, 8.6; 7.7, 8.1 | 36, 54; 83, 89 |
| One signal for a session | 5.7; 6.1 | 43; 66 |
| And a collapsed BBR is restarted, and nothing is copied behind a first hop | 6.3; 6.0 | 39; 79 |
| And twice the window while TCP repairs | 4.7; 5.2 | 52; 49 |
| And a call gets its three spare lanes after 0.5 s, not 3 | | 44, 49, 57; 62, 67, 84 |
| And five of them under heavy loss | | 21, 24, 29; unchanged |

Only direct lanes keep the doubled window. Behind a first hop it waits in that hop, and 2 of 28 draws of `cancels-behind-hop` stalled, against none without it. So two hops gain less than this table shows.

The restart showed no gain in the median. We kept it for the pages of 12 s that the traces showed. Five spare lanes make six connections to one site, which HTTP/2 never has, so only a call under heavy loss gets them.

These gained nothing on *far* beyond the noise, at 2.4 to 2.6; 2.7 to 3.1 s against 2.6; 2.8. They are in "transport, mux: try ten changes for lossy links without UDP, each behind a switch":

- remembering a lane's rate for 20 round trips;
- a first window of 64 KiB behind a first hop;
- two spare lanes to an exit, not three;
- restarting BBR in each pause;
- pacing bursts at 1.5 times the best rate.

## What first hops are paid

A page on *far* paid them 7 to 12% beyond its size. The exit's session copied urgent packets that the first hop's would copy anyway. And a stripe that waited for two repairs counted as stalled, so all that it held was sent again.
Without the copies it was 4 to 10%. A stripe that keeps coming back is now waited for up to three round trips longer. On *hostile* that took a download's excess from 10, 23 and 23% to 3, 6, 11 and 13%.

## What is left

- **Stripes that share the user's own link overflow it.** Without UDP, two first hops each send at the link's rate and lose 20%. That is why two hops' calls are still bad on *hostile*.
  The client could try one stripe for a few round trips, and keep to it if the total does not fall.
- **A crowd on a fallen link.** With two hops and no UDP, the link dropped 5,302 packets before the fall's second half and none in it, and every stall was in its first 17 s.
  Of 1,000 kB in that half, 650 were downloads, 90 went to the exit, 50 were idle, and 210 were headers, framing, padding and small answers. We saw no one cause.
- Requests beside an upload on *rough* take 1 to 2.6 s without UDP, against TCP's 0.9.
- The stall of 4.6 s when UDP is cut did not come again in 12 cuts, whose longest gap was 0.96 s. Some of those came while UDP was still set aside. It is not traced.
