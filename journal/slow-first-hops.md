# Slow first hops, and the seeds that still failed

## The problem

Five of seeds 0 to 9,999 [still failed](last-failing-seeds.md#what-is-left), each with a two-hop user behind a crawling first hop. Two more bugs had been avoided by holding back
the changes that drew them: the wallet's three first notes (seed 72), and a browser's first record towards every relay (seed 61). Both changes are now in.

Failures are too rare to compare designs by. So we used `--redraw` on the seeds that had ever failed, and later on the worst four: 72, 4901, 5041 and 9088.

## Causes

| Seeds | Cause | Fix |
| --- | --- | --- |
| 72, 3429 | An exit had its whole credit window, 1 MiB, queued in a first hop. At 10 kB/s it stood before every answer for 100 s. | A download window, of 2 s of traffic. |
| 72 | The session then crawled on, beside an idle first hop that had money. Bytes still came, so it was never silent. | A pong that is 15 s late starts another way. |
| 9088, and others at 0.3 to 0.4 Mbps | The relay took no link to be slower than 1 Mbps. It measured 30 kB/s and paced at 105. | 1 Mbps is only the first guess, and the floor is 128 kbps. |
| 72, 5041 | At 2 kB/s, one 16 KB frame of an upload took longer than the client's timeout. The exit could acknowledge nothing, and each resumption began the frame again. We inferred this from the rates. | A frame holds 1/8 s of traffic, and at least 2 KiB. |
| 61 | A redial sends 4 SYNs in 10 s, and a full queue can drop all four answers. | A redial starts a connection each second. We did not replay the old draw. |
| 24115, at 29.5 s | The client's address changed during a redial's handshake, which then barred that way for 30 s. | After 11 s another may start beside it. |
| 24732 | The only other first hop was stopping, and had kept a prepaid exit behind it from being dialled. | A stopping first hop is left like one with no money. |
| 4804 | A two-hop newcomer had dialled several relays to reach the ledger. They counted as paths on their way, so its funded first hop was never given an exit. It was locked out for good. | They do not count while only an exit is lacking. |
| 7837 | A connection was granted after 56 s, and its session then took 40 s to be given up. | Connecting may take 40 s, not 60. A session that is resumed meanwhile can still add 80 s. |

**Why the download window starts unlimited.** The upload window starts at 128 KiB and doubles. For downloads that would add round trips to every large transfer after a pause, and would
lower a short probe's reading. So this one shrinks only once bytes have waited 2 s. It is for each stream, so that an application which stops reading holds up no other.
The first version summed the streams' queues, and a review found that it took a cancelled download for one. It now counts only streams that are still being read.

**Why seed 61 was not fixed by waiting longer.** Not taking a timeout for evidence makes a connection to a blocked exit last 40 s, which [two tests forbid](last-failing-seeds.md#causes).
More tries in the same 10 s make the evidence better, and cost only SYNs.

## What did not help

Failing runs of the worst four seeds. The first row has the download window, the lower floor and the new redial. None of the rows in italics was committed.

| Added | Of 32 | Of 80 others |
| --- | ---: | ---: |
| Nothing | 14 | 24 |
| *A first hop's overload also triples the exit's grace* (g) | 10 | |
| Small frames, and *g* | 14 | |
| Small frames, *g*, and *no payload while the sockets' backlog drains at over 30% loss* | 10 | |
| Small frames, *g*, and *a cut of twice the loss over 15%* (h) | 13 | |
| Small frames, leaving a crawling hop, and *full quanta for a session's first 32 KiB* (y) | | 19 |
| The same, and *g* | | 18 |
| The same, *g* and *h* | | 17 |
| Leaving a crawling hop, *y* and *g* | | 25 |

None of these differences is beyond chance, so the table supports small frames and the crawling rule no better than the rest. We kept those two because each removes a cause that a trace showed.
The backlog rule and a steeper form of *h* also failed the scheduler's tests of links with short queues.

## Results

| Code | Seeds | Failing |
| --- | --- | --- |
| Before | 115 redraws of 24 hard seeds | 12 |
| "transport: start a redial each second, …" | 120 of the same | 5 |
| With the first record, too | 3,803: 0 to 199, and from 20,000 and 23,000 | 1: `Interruption` in 24732 |
| "session: leave a first hop that crawls …" | 8,715 of 0 to 9,999, and 298 from 30,800 | 3: 4804, 7837, and `Stall` in 9088 |
| "session: take no cancelled or paused download for a queue" | 0 to 9,999 | **3**: `Stall` in 5041, `Hang` in 5440, `Lockout` in 5520 |
| The same | 50,000 to 54,999, never run before | **2**: `Stall` in 51748, `Lockout` in 53709 |

**The goal of none is not met.** 5 in 15,000 fail where 6 did, which is no measurable change, though the hard seeds' redraws fail less. Each draw finds other rare cases.
No seed broke a property on money, bytes or exposure. A seed's longest stall is 8.3 s at the 95th percentile and 11.3 s at the 99th.

Over seeds 0 to 199, the 95th percentile of small transfers went from 7.3 to 6.4 s, and of large ones from 72 to 64 s. Others' changes to paths and the wallet came in between.
No rule of the checker changed, and all planted bugs are still found.

## What is left

All four in this table are [fixed since](#fixed-since).

| Seed | What happens |
| --- | --- |
| 53709 | A two-hop newcomer's two first hops are both cut off from the validators. It retries its exits' openings for a minute and dials no other relay. This looks like a bug in `converted_exits` or in the flag that it reads. |
| 5520 | A two-hop user's two first hops are cut off from its three exits for 57 s. It keeps trying to resume, and never makes one of those exits a first hop. |
| 51748 | A first hop dies while the exit has 0.7 Mbps and loses 15% each way. No attempt to resume gets through in 24 s. |
| 5440 | One hop. The exit is cut off for 25 s and then squeezed to 0.3 Mbps. One stream stays silent for 90 s while another finishes. |

**A first hop with 0.3 to 0.4 Mbps for 10 to 16 busy users.** About a quarter of the redraws of 4901, 5041 and 9088 still stall a two-hop user for over 30 s.
The user's share is about 1 kB/s, and building two hops and fetching a first byte takes about 10 kB and a dozen round trips. In the runs that we counted, the link still dropped 20 to 45% of what it was offered:

- Users' ledger requests took a sixth to a quarter of the link. Each is padded to 2 KiB each way, none waits for the scheduler, and the half that goes to validators is not counted as overhead.
- What sockets held when the link slowed takes the ordinary cut up to 50 s to work off, in the scheduler's model.

Giving the ledger service a share of a congested link was the next thing to try. [It did not help](#seed-9088).

## Fixed since

**53709: every exit was waiting for a channel.** The user had shaken hands with both undialled exits through a first hop, which then lost the validators. A relay with a session
behind a first hop could not be dialled, and these sessions waited for their channels for ever, so `converted_exits` had nothing to offer. The flag that we suspected was right.
A session that has never shown its relay a channel is now closed, and the relay dialled. One that has shown a channel still bars the dial: if it ended just as the dial came, the exit could join the two.

**5520: a client with money never learnt that it had lost the ledger.** Both first hops were cut off from the exits and the validators. A prepaid exit becomes a first hop only if the ledger
cannot be reached, but only a failed opening said so, and this user needed no channel. It was already asking the directory for more relays, and now the outcome of that counts too.
We did not make failing exits reason enough: if the first hops reach the ledger, the exits are more likely down, and dialling them would spend the user's hidden exits for nothing.
The change draws the seed anew. In the new run the same partition comes, and the user turns an exit into a first hop after 42 s. That is still slow, since the exit's old session must time out first.

**51748: a stuck attempt barred its way.** The attempt to resume got its TCP connection to the exit, whose kernel cannot cap its backoff. The exit's half of the handshake was then lost
again and again, with tries at 50, 52, 58, 68 and 77 s. The rule from 24115, that another attempt may start after 11 s, held only for direct ones. It now holds for all.
The run is the same up to that moment, and the second attempt resumes the session in 1.5 s. It is one more chance and no guarantee, on a link that loses 15% each way.

**5440: the model's TCP outwaited Linux's.** An exit's request to the site was lost 7 times, on a kernel that cannot cap its backoff, and the eighth try came after 95 s.
The exit already sets `TCP_USER_TIMEOUT` to 75 s on that socket, with its keepalives. Linux applies it to unacknowledged data too, and the model applied it only to keepalives.
On a real kernel, such a socket failed after 77 s, and after 76 s when the link came back at 60. So we corrected the model, and neither the nodes nor the checker changed.
With that change alone, the seed's hung transfer ends in an error after 77 s. Exits on other systems have no such limit.

A review of these four kept them all. The second has a price: a first hop that is only very slow can also leave a request for relays unanswered, and in one redraw of 9088 a user gave up a prepaid exit behind such a hop.
[The model's change](promise-check.md#the-models-user-timeout) had a second reading.

**5041: the exit took an uploading client for one that had vanished.** We had blamed ledger requests, which were a fifth of what the first hop sent. But the stalled user's share of that link, 2 kB/s, was all going to its own upload.
An exit paused an upload when no *control message* came within 0.5 s of an acknowledgement, and those messages stood behind the rest of the upload, in the first hop's window of 128 KiB. So the exit took the bytes in,
forwarded none and had nothing to say. The client resumed the silent session, and queued the upload again. Now any byte from the client ends the pause. One that has vanished sends none, so its queue is still not forwarded unpaid.
Of 10 draws of 5041, 3 stalled before and none after. That user's new requests still wait behind its upload, for up to a minute at that rate.

**A paused download shrank its window.** When an application read on after 2 s or more, its round was late, and every stream of the session was cut to as little as 16 KiB.
A queue makes every round late and a pause only one, so it now takes two in a row, much as CoDel wants a delay to last. We did not simply skip rounds that span a silence, because behind the slowest first hops all of them do.
An application that reads a little every few seconds is still taken for a queue.

## Seed 9088

It is not fixed. A two-hop client restarts just after its only first hop has fallen from 2.7 to 0.3 Mbps. For 30 s that link is offered 67 kB/s and carries 37, and ledger requests to validators are 7% of the offer.
Its sockets are still sending what they took in while it was fast, under BBR. At 45% loss every step takes seconds, and the exit's handshake alone takes 10 or more. These are `9088 --redraw 0` to `11`, and none of the changes was committed.

| Added | Failing, of 12 | Mean of the longest stall, s |
| --- | ---: | ---: |
| Nothing | 5 | 27.4 |
| A congested relay forwards 0.7 ledger requests a second, and answers `Busy` to the rest | 7 | 27.6 |
| A cut of twice the loss over 15% | 3 | 26.5 |
| Full quanta for any session's first 32 KiB | 4 | 25.5 |
| Behind an overloaded first hop, a second exit waits 4 times as long, and a silent one is redialled that way only once it crawls | 5 | 25.3 |
| Sockets change to CUBIC while the link loses over 15% | 4 | 22.7 |
| All five | 3 | 22.2 |

No count differs beyond chance. CUBIC is the one to try further, since it alone acts on bytes that have already left the scheduler. It would touch probes too, so it needs the lab.

## Seed 72, drawn once more

Removing an unused parameter changed the network's id, and so every seed. On the code before [those fixes](#fixed-since), seed 72 then stalled a two-hop user for 35 s. Her exit kept a fifth of its link and lost 15% each way, and
her session was resumed four times in 25 s, by two first hops in turn, before a byte came. Each attempt that shook hands replaced a way that had not yet delivered. With the fixes the seed takes another course and passes.
**That does not show that this cause is gone.** It is of the same kind as 51748.

## The later sweeps

Each began at seed 0, and all but the last were stopped when the code moved on or time ran out. **The goal of none in 10,000 is still not met.**

| Code | Seeds | Failing |
| --- | ---: | --- |
| 77bee12, with the first four fixes | 327 | None |
| 13c1da5, with those for uploads and pauses | 2,681 | None. Seed 9088, run by itself, has a `Stall`. |
| aaf2cb7, with the new rules for passes | 738 | None. The same. |
| 84c06db, with cut records | 4,782 | **6**: `Stall` in 3525, and `Exposure` in 2373, 2783, 2889, 3033 and 4253. Seed 9088 as before. |
| 89d6223, with the fix below | 879 | None |
| aa5d91b | 10,000 | **2**: `Stall` in 3525, for 32 s, and in 4445, for 38 s. A seed's longest stall is about 8 s at the 95th percentile, and 11 s at the 99th. |

In 4445 a two-hop user's first hop runs out of money while there is no quorum. Its only other one has 1.6 Mbps and a stampede, and a handshake with an exit through it takes 12 to 20 s.
Seed 9088 passed in that sweep, but nothing was done for it.

Run by themselves at 84c06db, 4901, 5041, 5440, 5520, 51748 and 53709 all passed. We did not read 3525 beyond its faults: a two-hop user's exit falls to 0.3 Mbps and loses 15% each way during a stampede.

**A second greeting dialled the last hidden exit.** A two-hop newcomer's start failed for want of a ledger, after it had dialled every exit but one. Since 84c06db such a start saves no relays, so the next one greets the invitation's again.
The greeting spared the invitation's last exit, whether or not that was the undialled one. With every exit dialled, the client then took one back. The greeting now goes by the log of dials.
We traced 3033. With only that change on top of 84c06db, all five seeds pass.
