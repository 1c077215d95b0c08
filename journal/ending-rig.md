# A whole committee's overload on one machine

## The problem

`solo` ran one real validator beside a stand-in, and kept up with six times Driftway. [Real hosts](where-the-time-goes.md#four-times-driftway-overloaded-at-the-first-end) then paid after 34 s at four times.
It erred in three ways. Its cores did about twice a host's work. It lacked the 3 cores that a host spends on other things. And its relays replayed a schedule, so they never sent more when answers were late.

| Option | Verdict |
| --- | --- |
| Give `solo` 3 or 4 cores | It would have said two to three times Driftway (arithmetic). It still shows no feedback, and none of the peers' waits. |
| Borrow 59 hosts for each design | An hour a run, on hosts that differ from run to run |
| **Run 31 real validators and 40,000 real claimers, with every clock slowed** | Chosen, as `tollgate-lab ending`. `solo` is deleted. |

A run has a fifth of the load that it stands for, and each validator gets a part of a core to match. With 0.75 cores the first version carried 213,000 receipts a second when scaled up, as the hosts did. With 1.7 it too passed five times Driftway, in 1.60 s. So the calibration matters more than the design.

## What the first version measured

These runs were of 30d6a837 with switches, in turns, and stood for five times Driftway. They had no users, witnesses or handshakes, and the mempool's thresholds were scaled with the load. Every relay was credited exactly what was signed.

| Cores | Change | 99% paid, s | A validator's core-seconds |
| ---: | --- | --- | --- |
| 1.1 | None | 3.26, 2.85, 2.86 | 9.6, 9.1, 8.5 |
| 1.1 | `f + 1` checkers | 2.96, 2.23, 2.39 | 9.0, 8.4, 8.0 |
| 1.1 | Relays read clocks early, and copy late | 3.09, 2.59, 2.70 | 9.2, 8.8, 8.4 |
| 1.1 | No hurried batches under load | 2.98 | 9.3 |
| 1.1 | Those three, and five last calls | 1.89, 1.76, 1.78 | 7.6, 7.2, 7.0 |
| 1.1 | The same, with ten validators dead | 2.65 | 7.8 |
| 0.75 | None | 6.26, 6.21 | 8.8, 9.0 |
| 0.75 | All four | 3.42, 3.07 | 6.6, 6.5 |

## Making it a command

- **The slow clock** was a C library and a file made by hand. The lab already stood in for `clock_gettime`, and now does for `epoll_wait`, `nanosleep`, `futex` and `pthread_cond_timedwait` too.
  We first left the last out, since Rust does not call it. But jemalloc's background thread does, and it spun: halted validators with nothing to do used all their cores.
- **The epoch is the real 600 s.** The first version had 24 s, and gave relays' books a false time. But the claimer reads the real rules, so no change to when it reads clocks would have shown. We thought of winding the clock on, but the ledger takes a gap of 5 s for an outage. So the ledger's past is executed beforehand, and the validators go on from it as after a restart.
  Our first try began in epoch 0, for which a restart cannot write its file of nullifiers.
- **Relays keep the time for a minute before the load,** at half the slowdown, with nothing to claim.
- **Users, witnesses and [handshakes](real-load.md)** are in. The 0.75 was fitted without them, on hosts that had the first two. So the defaults are harsher than the hosts, by an amount that we have not measured.
- **The thresholds are no longer scaled,** since that took a switch in the validator. So its figures cannot be compared with the table above.

## Left out: `f + 1` checkers

A validator skips a batch's signatures once a quorum has vouched for it, so 21 of 31 check each. One of any 11 is honest, and so 11 would do. **That gained 0.5 s of 3.0,** and 7% of a validator's CPU: it skipped 46% of batches, and not 24%.

We left it out because of the margin. Today 11 liars can halt the log, and it takes 21 to forge. With this change **11 could have forged receipts saved,** and drain open deposits to those channels' relays, within their caps.

The patch, in `crates/validator/src/mempool/vouching.rs`:

```diff
-        let is_complete = vouchers.len() == committee.quorum();
+        let is_complete = vouchers.len() == checkers(committee);

-            vouchers.len() >= committee.quorum() && members.count() >= committee.quorum()
+            vouchers.len() >= checkers(committee) && members.count() >= checkers(committee)

-        at_work.count() >= committee.quorum()
+        at_work.count() >= checkers(committee)

-        let checkers = order(origin, batch, committee).filter(is_at_work).take(committee.quorum());
-        for late in Vec::from_iter(checkers.filter(|peer| !self.has_vouched(*peer, batch))) {
+        let chosen = order(origin, batch, committee).filter(is_at_work).take(checkers(committee));
+        for late in Vec::from_iter(chosen.filter(|peer| !self.has_vouched(*peer, batch))) {

+/// How many must vouch. Among `f + 1`, one is honest.
+fn checkers(committee: &Committee) -> usize {
+    committee.max_faults() + 1
+}
```

Whoever takes it up should limit it to batches of claims, and check the skipped ones after the payout.
