# The public port on its own threads, and questions that wait

After a halt of 13 minutes at full size, the ledger made 8 blocks in 95 s. A validator answered 22,000 requests a second. Its network threads had 4.2 cores, its checks 0.4 and its ledger 0.1, and 14% of the machine was idle.
So the checks did not lack cores. We think that they lacked work: each step of the log was a task on the callers' runtime, and waited behind all of theirs. So did the witnesses' requests.

## What was built

| Change | Why |
| --- | --- |
| Connections have their own runtime, with half as many threads as cores | No step of the log queues behind callers, and callers cannot take more than half the machine. |
| A request that waits is finished on the log's threads | Tokio's locks are fair. A reader that was handed the ledger's lock, and then queued among callers, would stop the executor. |
| A witness's connection moves there too, with its own allowances of time and memory | A crowd that used up either total also cut the witnesses off (by reading). |
| The grace's cutoff waits, for 5 s at most, until the port has read what came in time | [The first attempt](joining.md#why-the-port-is-not-apart) was taken out because claims missed the grace. A flooder gains only the delay that he could already cause on the shared runtime. |
| Questions are held for 25 s, not 10, and a crowd's refusals in a halt too | Callers give up after 30 s. Until then even an old one does not ask that validator again. |
| A waiting request is [charged its real memory](bugs/bug-held-requests-undercharged.md) | |

A lone user still hears `NotYet` after 10 s, since her call through a relay must end within her own 30 s to say why it failed.

## A lower priority made overload worse

The classic cure for receive livelock is to read at a lower priority than the work. We built that first. Four validators shared one core, at opt-level 1, and carried 2,000 to 2,600 requests a second at best.

    tollgate-lab surge --rate 6000 --usual-rate 500 --seconds 30 --after-s 10 --relays 5000 --validator-cpus 4 --out DIR

**The machine's load average was 30 to 100, and the lab voided the runs marked †, since it fell up to 5 s behind.** Take only large differences from them.

| The port | Carried a second | Logged twice | Recovery |
| --- | ---: | ---: | ---: |
| On the log's runtime, as before | 1,705; 2,140† | 7.5%; 0.3% | 68 s; 23 s |
| Apart, at niceness 5, like the checks | 809; 1,011; 916† | 31%; 24%; 27% | 33 s; 31 s; 38 s |
| Apart, at niceness 10 | 403 | 21% | 31 s |
| **Apart, at the log's priority** | 1,655† | 1.5% | 24 s |

A fourth run at niceness 5, in which other programs took half the core, carried 81. At niceness 5 the log kept its pace, but the port was over 4 s behind. The backlog had moved from admission's queues to sockets and run queues, which cannot put claims first, recognise a copy or drop what was given up.
Copies then reached validators whose own queues were empty, and were logged again. Holding backups for the port's lag did not help (24% and 27%), and was taken out.
Threads also inherit niceness, so the port could start none itself. The code is in "validator: serve callers on threads that yield to the log's, and witnesses apart from them".

Moving each waiting request to the log's threads at once cost a context switch, 8% of the profile. It now moves when it is woken.

## The final build

Old and new ran in turns, on the same crowded machine, with callers of 30d6a837. **The lab voided all four runs at 4,500 a second.**

| 4,500 a second | Carried a second | Openings answered | Recovery |
| --- | ---: | ---: | ---: |
| Before | 1,284; 2,457 | 32%; 88% | 23 s; 18 s |
| Now | 1,760; 2,650 | 61%; 99% | 21 s; 13 s |

At 1,000 a second, two validators were frozen for 44 s. That is one run each, the new one before its requests were made smaller. The old one was voided.

| A survivor | Its share of a core: running, halted | `NotYet` a second | First answers after healing | Recovery | Memory |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 23%, 18% | 480 to 710 | Within 8 s | 12 s | 323 MB |
| Now | 22%, 20% | 60 to 230 | Within 4 s | 12 s | 351 MB |

So at this size a halt does little harm to either. The collapse needs tens of thousands of connections, and **was not run again**.

**Keeping 90% of the best rate at three times the load is not shown.** Among four validators the port took a third to a half of each one's time in overload, and claims drained at 8,000 to 9,500 receipts a second against 4,000 to 5,000 during the surge.
Every request that is sent must be read, whatever becomes of it. So the rest is up to callers, who must send fewer.

## Not built

- **Flow control on bodies.** A request averaged 1.5 KB in that halt, and a window so small would cost closing claims a round trip. A socket that is not read at all fails its caller's pings after 10 s, and he connects again.
- **Fewer streams for each connection.** A relay's closing claims would wait behind its users' requests.
- **Holding `Tip` in a halt.** An old relay hedges it after 1 s, so it would ask 0.7 times a second and not 1.1 (arithmetic). Nodes that start in a halt need it.
