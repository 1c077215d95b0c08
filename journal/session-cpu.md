# What the new session costs a relay

## The problem

The new session made a relay slower than e217baac's. With one stream on loopback it had 0.64 to 0.68 of shadowsocks-rust's speed for 1.5 to 1.7 times its CPU.
With 200 users at 2 Mbps the target is 2.5 times its CPU, and that had not been measured. `scripts/relay-cpu` now does: each user is a client process, and her site writes 16 KiB every 65 ms.
The first figure for e217baac, 5.2, came with no record of the size of the site's writes. This script gives it 4.1 to 4.9.

## Where it stands

Release builds in turns, on a virtual machine of 32 EPYC cores that ran nothing else. Each figure is over shadowsocks-rust 1.25.0's in the same run.

| | e217baac | Now | Target |
| --- | --- | --- | --- |
| One stream: speed | 0.99, 0.91, 0.95 | 1.32, 1.26, 1.39 | at least 1 |
| Its relay CPU | 1.08, 1.21, 1.17 | 0.84, 0.94, 0.76 | at most 1 |
| First byte | 1.11, 1.23, 1.12 | **1.07, 1.06**, 1.00 | at most 1 |
| 200 users on TLS: relay CPU | 4.91, 4.42, 4.08 | **2.70, 4.01, 3.58** | 2.5 |
| The same in s/GB | 17.9, 20.6, 18.2 | 14.5, 14.0, 14.8 | |
| 200 users on UDP | | **2.90, 3.07, 2.84** | 2.5 |
| The same in s/GB | | 13.9, 11.5, 10.8 | |

The host was contended in e217baac's second run and in the first new one. That slowed shadowsocks, so 2.70 flatters us.
On a busy Xeon, one stream only draws level: 0.96 of the speed for 1.11 times the CPU, in an incremental build with nearly the final settings.

## The roofline

**One stream.** On the Xeon the kernel takes 0.39 s/GB for its two copies, fresh pages and TCP, and AES-128-GCM 0.10. Shadowsocks takes 0.54, with one copy and AES-256.
So 0.05 s/GB is left for a session, or 12 µs for each packet of 240 KB. Ours takes about 24.
A session must also keep each chunk until it is acknowledged, so it reads into colder memory. That costs 0.04.

**200 users.** Here the unit is a waking, on cold caches. Shadowsocks has one for each chunk, of about 60 µs.
A relay has 2.3: the chunk, its acknowledgement, and a receipt or a ping for about every third. With a quarter of a signature check that is 2.5 times already, if a waking cost what shadowsocks's does.
The trace of system calls now shows little besides those. The profile is flat: 28% kernel, 7% signatures, and no other function over 3%.

## What each change gained

All of this is from 4 cores of the busy Xeon, with 60 to 80 users. **The first six were timed only together.** A run that was to time each commit produced no builds, and there was no time for another.
What is given for each is its own mark in the profile or the trace.

| Change | Its own mark |
| --- | --- |
| 1. A pool of 256 KiB buffers for each thread | No allocation of 254 KiB at each poll of a site. A lane keeps no 4 KiB for input. |
| 2. TLS's records are sealed and opened here, with the keys from rustls's handshake | The client's copying fell from 15% of its samples to 7%. A relay no longer reads 4 KiB at a time. An idle connection has no TLS buffer. |
| 3. A packet refers to its stream's chunks | With 1 and 2, the relay's copying fell from 14.6% to 1.8%. |
| 4. A lane is read only when woken, and a timer that is not needed is cancelled | For each chunk, sampling sockets took about 12 system calls, and now takes 3 or 4. |
| 5. No copies of urgent packets on a direct path that has lost none of 144, and a longer first packet there | A receipt or a pong goes once, not three times. A chunk takes one write, not two or more. |
| 6. Only 40 pauses in a row bring a receipt | 4 receipts a second, not 15. A byte still waits at most 250 ms for one. |
| **1 to 6 together** | One stream: speed 0.64 → 0.84 to 0.89, CPU 1.71 → 1.16 to 1.24. Many users on TLS: 5.2 to 5.6 → 3.7. |
| 7. No packet is begun for a lane with nothing to send | Building packets fell from 2.5% to 1.6%, which is within the noise of the whole. |

The rest were settings of one build, timed in turns. Each is the median of 7 gigabytes, and figures compare only within a column.

| 8. Keeping a chunk in the cache | First run: MB/s; relay's s/GB | Second run |
| --- | --- | --- |
| Shadowsocks | 1,519; 0.54 | 1,717; 0.52 |
| 1 to 7 | 1,398; 0.66 | 1,514; 0.60 |
| a. One buffer for all sealing | | 1,518; 0.60 |
| b. Writes of 64 KB (with a, in the second run) | 1,412; 0.64 | 1,528; 0.63 |
| c. Reading one packet ahead, not two (with a) | | 1,600; 0.58 |
| a, b and c | | 1,613; 0.56 |
| d. A pool of 32, not 8 | 1,414; 0.66 | |
| e. The reader yields after each long packet | 1,431; 0.67 | |
| a to e, and chunks of 100 KB not copied | | 1,652; 0.55 |

We kept a to e, with a pool of 16. A chunk under 192 KiB is still copied, so that what is kept for repeats takes at most 4/3 of its size.

## What did not help, and wrong guesses

- More acknowledgements, to free chunks while they are warm: 0.67 s/GB for 0.66, at one for every 200 or 450 KB.
- Packets of 130 KB: 0.57, like those of 240. Copying and then sealing in place: 0.65 for 0.60.
- We expected the copies to be the whole loss. Without them the cipher took their cache misses, and went from 0.08 s/GB to 0.15, until change 8.
- We expected many users to cost what their bytes do. But each lane begins by assuming 2% loss, and one that sends little never learned better.
- Receipts at pauses were first limited to 4 a second, with a burst of 40. Downloads that came and went refilled that, and still sent about 8.
- [The first look at speed](relay-speed.md) called a record layer of our own too much risk for 5%. With the client's copies it was worth more, and the code that opens a cover site's flight had half of it.
  It replaced the adapter that spoiled wrong headers for rustls. Its tests have rustls at the other end, with all three suites, key updates, and changed, repeated and dropped records.

The simulation's `slowed-exit` failed 2 draws of 32 with these changes on an earlier base, and none of 32 on a still earlier one without them. On the code that landed it failed none of 48. The two were not traced to a cause.

## What is left

- **200 users.** The acknowledgement's waking is the largest avoidable part. On a clean direct lane it could wait for the next receipt, but stalls and rates are judged by it. Try that next, and then one codegen unit for the session's crates.
- A clean session still keeps the three spare lanes that its first guess of loss earned.
- 200 clients together take 60 to 93 s/GB, where e217baac's took 82 to 107 and shadowsocks's 5 to 12.
- The first byte is up to 0.15 ms behind on loopback, as it always was.
- **Memory with 2,000 clients was not measured.** `scripts/relay-bench memory` fails, as it does at e217baac: its handshakes are refused. Giving each client its own IP prefix (dfcf70d9) did not help, and was removed. An idle relay read 21 MiB once and 28 MiB in that script, against a target of 20.
