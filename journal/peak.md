# The end of an epoch, at full size

## The problem

At 30% of Driftway every target was met. At full size the run was void, relays waited 618 s and more, and a killed validator took
14 minutes to answer again. We blamed the 8-core load generator. On 32 cores it turned out to be the system's fault too.

A full epoch takes ten minutes, so for these experiments a private patch began the first epoch 80 to 450 s before its end, and logged
every block. All had 2 million users and 40,000 relays, with a validator killed a second before the end. Other work shared the machine,
often heavily, and each row is one run.

| Change | MB of claims at the end | Settled and signed, s | 97% paid, s |
| --- | --- | --- | --- |
| As it was | 130 | 7.3 | 8.5 |
| One more sweep, 2 to 10 s before the end; payouts asked for later | 38 | 5.4 | 6.6 |
| A window of 16 MiB; rows hashed on eight threads | 36 | 5.3 | 6.4 |
| Two such sweeps; 4 MiB in flight; late copies kept out of the log | 24 | 4.3 | 5.3 |
| A shorter wait after the crowd; a much busier machine, and a later stall | 23 | 5.3 | 5.9 |
| The generator on eleven runtimes, and jemalloc; an early stall | 27 | 3.2 | 3.7 |

The 97th percentile of that epoch is the 99th of a run. A killed validator stalls the log for 1.3 s when its turn comes, and
where that falls against the end moves the result by about a second, so the last row is not all gain.

## What it was

**Too much was left for the end.** A relay's last sweep before it came 18 to 78 s early, and 1.25 million channels were used after that. Three
validators took 4.5 s to pass them round. Sweeping *at* the end cannot be avoided, but what it finds can: a sweep 8 to 20 s before, and another
1.5 to 5 s before, leave a fifth. By our estimate they cost a tenth more claims an epoch.

**The long waits were claims that missed the grace**, each paid an epoch later. The 2,435 s, as far as we can reconstruct, was a relay that left
before that next payout, which the lab charges with the rest of the run. Reading the code for other ways to miss it, we found two. A receipt whose
time was read just before the last sweep, and entered just after, was booked to an epoch that would not be swept again. And the failure of an
older claim made the book forget that a newer one was on its way.

**Copies.** A relay asks a second validator after 0.6 s. One that arrived between a block's execution and its certificate went through the log again.

**Forgetting.** From the seventh epoch on, the settling block would have dropped two million records. No run at full size has been that long.
They are now dropped 8,192 a block.

What is left is close to the floor of this design: 1.3 s for the lost leader, a second for claims, a second to be sure that they are all in, two blocks and
their finality, 0.35 s to settle, a round trip to sign, and 40,000 answers.

## Catching up

At 40% of the load, a validator that was down for 135 s took 86 s to answer again. It replayed its own log at five times the real pace, nearly all
of it pairings. The blocks that it had missed went at only three times, since it asked for 2 MiB, waited, executed, and asked again; at full size, with
claims carried twice as they then were, that is little faster than the log grows. With that fault gone, the same code took 85 s at full size, from a snapshot
made just before the kill. Now it reads ahead of the executor, and does not check again the notes in a final block. At full size it then took 66 s,
although it had a minute of log to replay before the 180 s that it had missed. That is one run, and not a like-for-like one.

## The generator

- **The bank could not stock up for the crowd.** Its twelve tellers withdrew 1,500 notes a second, and the world uses 1,400. It has forty.
- **Tokio has one lock for all timers.** With the crowd, the generator used five cores and fell 6 s behind. Members are now shared among a runtime for every three cores.
- **A wrong guess.** When it first stalled at 1.3 cores we blamed its own locks, and removed three. The cause was the kernel, which gives each
  login session an equal share of the processors, whatever `nice` says.

## After the redesign: the parts of the wait

`TOLLGATE_LOG=tollgate_validator::execution=debug` logs each block of a grace, and the lab now prints each epoch's waits. With validators up to 200 ms apart and few relays, the parts are:

| Part | Seconds |
| --- | --- |
| The grace's least length, which covers the relays' clocks, their claims and the cutoff | 2 |
| After a leader reports a backlog and saves 256 receipts, as all do in a large network | Up to 0.5 |
| Two leaders say that the claims have drained | 0.1 to 0.4; 0.85 more if a stalling leader's turn comes |
| That block becomes final | 0.2 to 0.45 |
| It settles 40,000 relays | 0.5 to 1.0, and now 0.26 to 0.29 |
| The certificate and the answers | 0.1 to 0.3; 0.6 to 0.8 for the flood's 40,000 |

**Settling** had no hot spot: scoring, the review of 360,000 probes, the search for open probe channels and the next roster were all waiting for memory. They now run on eight threads.
The figures are four epochs of `cargo run --release --example settling`, once for each build, on a busy machine. The epochs' roots were the same.

**The extension** threw away what leaders said during it, so two more had to speak afterwards. Their words now count, which saves a block. The grace still lasts as long after a proven backlog.

| Not built | Why |
| --- | --- |
| Dropping the extension | It would save up to 0.5 s, but the ledger alone would no longer wait for one validator's backlog. |
| Calling claims drained once a block names them, and not once they have run | It would save a block's finality. But the fence is taken over claims that have run, so a slow executor would cut a crowd off. |

## `surge` on 32 cores

We ran `surge` at full size with epochs of 60 s, no newcomers, and the flood and the liar from the start. Sessions and floods were kept at their usual size. The table has the 99th percentile of all relays' waits in three epochs.

| 32 EPYC cores without IFMA, in turns | First run | Second | Third |
| --- | --- | --- | --- |
| Before | 3.3, 3.3, 3.7 s | 3.1, 3.8, 4.1 s | 3.6, 4.7, 4.4 s |
| With every change here, and zebra | 3.1, 4.0, 4.0 s | 3.7, 4.2, 4.5 s | 3.0, 3.8, 3.6 s |

**There is no gain to be seen.** Both builds stay under 5 s here, so [the 5.2 to 5.3 s](graces-and-views.md#surge) may have been the validators' 4 cores. The liar takes 0.85 s in each round of 1.3, and where its turns fall decides the wait.
Each run was stopped after its third payout, so the promises were not checked, and a receipt that was pushed into the next epoch would not show. We did not run the scenario itself.

## Driftway in a quarter of the time

To see one epoch's end at full size in three minutes, we used epochs of 150 s, a crowd at the real rate for 30 s, and a validator killed a second before the end:

    tollgate-lab run scenarios/driftway.toml --form full --out day --set full.epoch_s=150 --set sessions.length_epochs.median=6 \
      --set 'events=[{kind="join",at=0.5,for_epochs=0.2,target="users",share=0.0625},{kind="kill",at=1.0,offset_s=-1.0,for_epochs=0.3,target="settlement:busiest"}]'

That was too harsh for 32 EPYC cores without IFMA. It opens 3,400 to 3,900 channels a second, where Driftway opens 1,400, and sends all reports four times as fast. There were six runs, three with the first two changes above and all before zebra.

| | Before | After |
| --- | --- | --- |
| Cores from the start until 20 s before the end: generator; validators; idle | 12 to 13; 16 to 18; 1 to 2.5 | The same |
| Memory: generator; a validator | 14 to 16 GiB; 2.0 | 14; 2.0 |
| The settling block | 1.10, 1.11, 1.05 s | 0.94, 0.75, 1.05 s |
| Half of those who were paid had been paid after | 17.5, 12.7 s; and 11.5 s after an end that a stall had postponed | 18.0, 16.2, 16.8 s |

**These runs show no gain, and would be void.** The generator kept up through the crowd, and fell behind once the reports began. With no idle core, more threads cannot settle sooner.

After the end the generator grew to 17 to 22 cores and starved the validators. We think that this was proof of work: when the log is slow, requests overrun the allowance, and each runtime would solve them on up to 512 threads.
Members now get one thread on each runtime for it. Validators ask for the same work as before. **We did not confirm that cause, or repeat these runs.**
Over a quarter of the probes were not made, so the settling block also inserted some 100,000 unused allowances one by one. They are now merged in.

## Driftway whole, on one machine

One run of the unchanged scenario at a2d07cd, on 32 EPYC cores with IFMA. **It failed once the leader was killed, and had not recovered an epoch later.** It would also be void, as the generator fell up to 27 s behind.
We stopped it 10 minutes after its last epoch, with no report yet, so the promises were not checked.

| Epoch | Receipts | Relays scored | Payout wait: 99%, longest | A validator's memory |
| --- | ---: | ---: | --- | ---: |
| 0, not judged | 32 million | 39,826 | 3.9 s, 4.3 s | 1.4 GiB |
| 1, with the crowd | 35 million | 39,822 | **5.35 s**, 5.8 s | 1.8 GiB |
| 2, with the leader killed a second before its end | 43 million | 39,826 | **58.6 s, 62.1 s** | 3.1 GiB |
| 3 | 24 million | **431** | **49.7 s, 50.0 s**, and only 18,684 had been paid when that was printed | 4.1 GiB |

The machine was about 90% busy before any fault: 13 cores for the generator, and 4 for each validator. It was not quiet either. A build of 4 jobs began at about the moment of the kill, and a larger one ran through much of epoch 3, both at low priority.

What one validator and the generator showed:

| | 2 minutes after the kill | 8 minutes after, with the validator back |
| --- | --- | --- |
| Transactions queued | 164,000, or 21 s of the log's pace | 4 |
| Blocks a second, against 10 in calm | 1.3, each taking 0.4 s to execute | 3.4 |
| Replies a second | 350 answered, 2,050 `NotYet`, 2,150 `Busy`, 1,600 demands for work | 2,450 answered |
| The generator | 20 cores, 45% of it proof of work | 15 cores, and still 45% |

We see two causes, and have tested neither.

- **In the validator.** Its queues are bounded in bytes, and not in time. The log ran 7,700 transactions a second while only 350 callers were answered, so nearly all had given up before their turn.
  Only abandoned reads are dropped. Refusing early whatever cannot run before its caller's timeout would keep goodput up.
- **In the lab.** Once the free allowance is spent, two million users' proofs of work queue for 11 threads. The generator was still solving them minutes after validators had stopped asking, so the cap on those threads may now prolong the stall.
  Real users have a processor each.

[The 40,000 real relays](forty-thousand.md#the-full-run) came through the same kill in 4.2 s, but with a fortieth of the traffic and three rate limits raised.
The next run should give the validators machines of their own, and not charge the generator for work that users would do.

## A quarter of Driftway, after the fixes

One run at 629298a7, with `--scale 0.25`, on 8 of 32 cores: the same load for each core as above. Other work kept the other 24 busy.
**It recovered from the leader's kill, and the checker found no violation. It is void,** since the generator was late for 8.3% of its work, by up to 14 s. The whole scenario has not been run since [O1](bugs/bug-o1-retries-keep-validators-overloaded.md) was fixed.

| Epoch | Receipts | Relays scored, of 10,000 | Payout wait: 99%, longest | A validator's memory |
| --- | ---: | ---: | --- | ---: |
| 0, not judged | 6.8 million | 9,953 | 3.4 s, 3.8 s | 0.56 GiB |
| 1, with the crowd | 8.2 million | 9,955 | 3.7 s, 4.0 s | 0.67 GiB |
| 2, with the leader killed a second before its end | 9.5 million | 9,958 | 4.3 s, 4.6 s | 0.78 GiB |
| 3 | 9.9 million | 9,955 | 3.2 s, 3.5 s | 0.82 GiB |

The killed validator answered again 44 s after its restart. One target was missed: 95% of newcomers had their first byte in 38 s, against 5. The generator's lateness may explain that, and we did not look.
