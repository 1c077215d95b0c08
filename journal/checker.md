# The promise checker

## The problem

Every part of Tollgate has its own tests, written by whoever wrote the part and sharing their blind
spots. We wanted one judge that knows only the promises and the wire, that can be pointed at a run of
any size, and whose silence means something.

## Choices

**A crate of its own.** It was going to be a module of the lab. But the lab imports the ledger, and the
easy way to check a payout is to ask the ledger's code. `crates/checker` depends on the protocol and on
the uplink's `Route` trait and on nothing else of ours, so the compiler keeps it independent. The price
is that it cannot replay the scoring rule: it checks the promise (no score above what a majority signed),
and `tollgate verify` checks the rule.

**Tap the routes, not the nodes.** The first idea was an observer in each role. But everything that a
node learns from the ledger passes through a `Route`, so one wrapper records openings, acknowledgements,
reports and payouts for every role, with no code in the product. It verifies each answer itself. Only
receipts need a hook, since they go to a relay and not to the ledger.

**Entries in any order.** A history checker usually wants one timeline, and hosts' clocks do not give
one. Certified answers carry a height, which orders them for nothing. Wall time is needed only for the
question that heights cannot answer, whether a *later* read went back, and there it gets 250 ms of
slack. So records from many hosts merge by being copied into one folder.

**No buffer.** A receipt is written before it leaves its signer, with one `write`. With a buffer, a killed
client would leave receipts in the ledger that the record never saw, and every kill would look like an
overpayment. The full form has 50,000 receipts a second and one process, so it folds entries in memory
and keeps only each channel's highest.

**Bounds, not a model.** It does not work out what each payout should be. It brackets it: by each epoch a
relay's rows must have counted at least what was acknowledged, and at most what a later read shows saved.
Comparing with what was *signed* alone would be simpler, but it misses a double
count that is smaller than the receipts lost with vanished relays; the test
`a_replay_that_counts_again_is_a_double_count` hides 100 bytes in such a gap.

**A thin record is a violation.** A run in which no epoch was read, or in which channels took receipts
that nobody saw opened, fails as `Unproven`. Otherwise a forgotten tap would pass for ever.

## When a read begins

One siege reported a lost receipt. A user had asked 2.5 s before an acknowledgement, a relay forwarded the question 0.6 s after it, and
the relay's tap took the answer that the log already had for a stale one. Was the checker wrong, or the system? A query carries 128 random
bits, its certified outcome names its digest, and every caller makes a new one for each call. So the answer is newer than the call's start, which
is all that a linearizable read promises, and no client can be passed an older one. A relay that forwards acts on nothing that it forwards. The
checker was wrong.

Timing every read from the first sight of its digest would have been looser in one way: a node that reused a nonce would get old answers for ever, and
the checker would approve. So a question that its own author sends again *after* hearing an answer is timed from that sending. The rule by heights is
untouched. `crates/checker/tests/slow_reads.rs` has the false alarm and three bugs that must still be caught.

## What catch-up is counted from

The live form at first timed catch-up only after partitions and halts, and was then extended to every fault. Read again, that had two faults of its own,
and the full form's measure a third.

- A fault that healed *inside* a partition was charged for the rest of the partition. In `siege`, users' disks are rolled back at 9.3 and the partition
  lasts until 10.7, so an epoch that settled at 11.0 read as 1.7 epochs of catching up. Now the count stops while another fault keeps that relay from a
  quorum. That fault's own healing is still measured, with a backlog that includes the first one's.
- Two faults that halted the log only together were each taken for harmless, and what was carried meanwhile was no backlog. A healing in the quiet
  epoch was not measured at all. Both now count.
- The full form timed the first epoch to settle after a partition, whether or not it covered anybody's receipts, and nothing after other faults. It also left out of
  `node_rejoin_epochs` a validator that never came back. Both forms now share `crates/lab/src/outages.rs`.

`long-dark.toml`, with many faults inside one partition, then showed three more false alarms of the lab's.

- A relay that had joined during the partition, and had no receipts, was timed until its first payout; another was timed across its own absence.
- A validator that is restarted with no quorum in reach must not answer, and was charged 1.85 epochs for that. Its count now stops too. A relay's does not.
- Users whose *own* line had been cut gave up on their relays just after it came back, and that was taken for 24 channels cut off. A silence is now excused for
  ten seconds, a client's longest patience, after that user's own pause or disconnection. A refusal or a broken connection is not, and nor is any other user.

With every validator's clock two epochs ahead, the lab also believed the ledger's timestamps, and ended the run before its last epochs had settled.

Randomly drawn scenarios found two more. A partition that left a relay its quorum, such as a leader cut off for a second, still made all of that relay's receipts a
backlog, which read as 1.2 epochs if it healed just after an epoch's end. And a user who came back to a standby channel at a relay that had since *left*, and returned at
another address, was taken to be cut off by whatever partition was then in force elsewhere. That is excused only if the address cannot be reached, and the user has not
signed to the relay since before it left.

One full run reported all 60 scores of its newest epoch as having no committee. That epoch had settled after the run's end, and the check came between the reading of its payouts
and of its probes. Now the newest epoch alone may be half read; a missing table in any other is still two violations.

## What a second reading found

We read the promises again and asked of each: what wrong ledger would the checker pass?

| A ledger that | Passed because | Now |
| --- | --- | --- |
| holds or burns all of a relay's pay | its rows still add up, and only the lab's 2% tolerance on honest pay would notice | `Underpayment` |
| keeps spare cap for ever | caps were only summed | `OverCap` |
| owes relays more than it keeps for them | the supply and the rows were each checked alone | `Unconserved` |
| closes a channel for its client | only the attacker's own count of its tricks would notice | `EarlyRefund` |
| settles a burst of short epochs after an outage | they still form a chain | `ShortEpoch` |
| raises a score on one committee's word, or over the claim | a majority did measure it | `UnconfirmedScore` |

And a user who was cut off was excused if the channel was spent at any time in the run, even after coming back to it. It must now
have been spent by then. Each has a planted bug.

The lab also told the checker of too few cut-offs. It watched only the channel that a user had last signed on, and only until the user first left that relay, for whatever
reason. Now giving up on any funded channel counts, a standby's included. We first applied that to every world, and it raised seven false alarms in one with NATs: a client opens an exit's channel
while it dials, and an exit behind a symmetric NAT may never be reachable by that first hop. So with NATs or second hops the user must still have been signing there.
So must one whose own line has just come back: in `long-dark` four were dialling when they were cut off or paused.

The lab also told of one too many, which was `long-dark`'s refused connection: the user had signed while
a relay drained, given the channel back, and epochs later tried the old address for a new one. `moves.toml` shows it at will. That is excused only if the relay had
left, the address cannot be reached, and the user holds no funded channel there.

The same day's new scenarios found a false alarm in the full form. A receipt that was sent twice was acknowledged in an epoch in which its
relay had no score and nothing new, and so no row. The modelled relay asked for that row for ever, and read as waiting 159 s. A real relay reads
the whole table after three denials, and the model now does too.

## A pause that was not one

In one `bad-night` a paused validator died of SIGHUP. The lab had been started in the background, and the shell that started it exited during the pause. That orphans
the lab's process group, and the kernel hangs up on, and wakes, an orphaned group's stopped members. Exiting a shell during a pause repeats it at will.
Under `nohup` it is worse, since the pause just ends early and nothing says so. Each node now has a process group of its own: side by side under one
exiting shell, the old build's validator died and the new one's stayed stopped.

## That it catches what it should

`crates/checker/tests/planted_bugs.rs` plants one bug at a time in a small ledger, shows the checker only
signed requests and certified replies, and requires exactly the right breach. Some of its cases require
none, such as a correct ledger, a known liar's JSON, and a relay that was down. The same was done to the real
system, by taking its defences out: see [attackers.md](attackers.md).

## What it cannot see

- That bytes were really delivered. The lab measures that, at the users and the origins.
- A cut-off channel whose user says nothing, unless the whole network went quiet. Users report each relay
  that refuses or stalls them, and the checker decides whether there was an excuse.
- One validator's JSON trailing an acknowledgement by under five seconds, which a slow but honest member
  of the minority may do. The same validator going back on its own word is caught with no slack.
