# halts 1: Transfers fail in halts and outages, on seed 9701

**Partly fixed.** The check of the promises raised these at fa889ef9. We had its record, and no node's log.

| Alarm | What the record shows | Verdict |
| --- | --- | --- |
| `P5`: a user was cut off in a halt, by the end of channels that had not expired | She gave back 293 MiB at two relays in the halt's first 6 s. The machine was idle. | Ours, and [fixed](bug-checks-3-channel-given-back-in-a-halt.md) |
| The download that the check blamed on that | It was at a third relay, where she had 14 MiB left when it began. It spent all of that, and waited for the ledger until its application gave up. | A connection cannot change its exit. See below. |
| `STALL`: no byte for 30.9 s | 20 s were that download. For the next 12 s the application asked for nothing, and its next request had its first byte in 3 ms. | The check counts its own pause |
| `P5`: four uploads timed out in the outages | Each began between 633 and 659 s, and had credit. Three reached their site by 681 s. | Probably the machine; not proved |
| `WAIT`: 21.5 s, where 18 are allowed | The six validators were started in those same seconds. | Likewise |

From 640 to 670 s the machine's load average was over 500. A client's status needs no ledger and no relay, and its median time rose from 2 ms to between 156 and 238 ms, with a worst of 3.5 s.
The check's own restart of the validators took 7 s more than planned, and all its users together carried 2 to 6 MiB in 10 s. In the long halt, with no ledger either, they carried 15 to 82.

## A second run

We ran the seed once more for diagnosis, on the programs without these fixes. It raised none of the alarms above. Receipts were settled after 15.5 s, and the longest silence was 14.9 s. In its outages a status took 7 to 33 ms.

It failed all the same, with `REPAIR` and `MONEY`, in its last step. We had started other tests on its cores, so each request took it 0.6 s, and its one pass over 49 channels outlasted its limit of 120 s.
Without those channels it counted 120,473 units twice. That is exactly what the fees rose by as they expired.

## What is left

In a halt, a client still starts connections at an exit that is nearly spent, though others have more. It cannot know how large one will be, and [a site keeps its exit](bug-d13-sites-change-exit.md). Promise 5 holds up to what is prepaid at that exit.
