# What a note and a joining relay cost each validator

Five times Driftway signs about 9,000 notes a second in its crowd, and has 200,000 relays announce themselves. [The earlier profile](where-the-time-goes.md#what-a-note-costs) has a note's steps, in one Xeon core's µs.

## Notes

Among 31, a note costs each validator 215 to sign, 31 to combine and 240 to check. In a crowd the log is busy, so vouching already leaves the last to 21 members, which makes it 163. The sum is 409.

| Option | Gain by itself (all arithmetic) | Verdict |
| --- | --- | --- |
| **Ask the quickest quorum and two spares** | 55, or 14% | Built, for rounds of 8 notes or more |
| Skip the subgroup check of spent notes, and clear the cofactor of their sum | 45 | Not built. It changes which batches are valid, and checks do not know the version in force. |
| Batch the subgroup checks | About 25 in groups of 180, and none under 50 | Not built. The cofactor is a multiple of 3, so 64 bits of security take 41 sums, each with a check of its own. |
| Clear a blinded point's cofactor in place of checking it | Up to 25 | Not built. blst's safe interface cannot multiply an unchecked point quickly by a secret. |
| Let `f + 1` vouch for notes | 78 | No. Forging a note would take 11 liars and not 21. |
| A threshold of `f + 1` for the mint | 85 more | No, for the same reason. It also takes new keys. |
| Eight lanes of IFMA | About 300, which is the roofline: 4 to 5 times | Neither blst nor Commonware has it for this curve, and we did not want arithmetic of our own around the mint's shares. |

The shortlist keeps no estimate of any member's delay. Those whose parts made the last quorum are asked again, and the spares take turns. The rest are asked after twice the usual round, and at least 0.5 s.
A member whose part is bad or of another era goes to the back. At first any reply kept its place, so two liars among seven delayed five rounds in five by 0.5 s, where they now delay one (one seeded run of each).
Waiting for 21 of 23 should be a little slower than for 21 of 31, which is why a quiet mint asks all.

**Its gain was not measured.** The engine's `bench` with 16 members on 6 cores did not finish its first 16,384 notes in the 45 s that we gave it, before or after. A simulation shows who is asked, and that deaths delay one round.

## Announcements

    cargo run --release -p tollgate-directory --example announcements

These are three runs on a shared EPYC core, at opt-level 1, in µs.

| A descriptor | Alone | In rounds of 4 | 25 | 250 |
| --- | ---: | ---: | ---: | ---: |
| With a new prefix | 862 to 1,159 | 439 to 606 | **203 to 285** | 140 to 183 |
| With a known one, as in a heartbeat | **17 to 19** | 84 to 116 | 25 to 32 | 13 to 16 |

So certificates now share a pairing, in rounds 50 ms apart, which hold 25 when relays join at the fastest. We had batched the relays' own signatures too, as the table does, and **that was a loss**: a batch costs about 300 to begin. They are checked singly again.

With 200,000 relays, listing one takes 55 to 67, with the weighing that growth brings. One weighing of all takes 0.8 to 1.0 s, and listing could set that off on a thread of the network's runtime. It no longer does.
Heartbeats then come to under 0.1 core, and the first announcements to about 0.3 (arithmetic). **So the directory does not explain validators that were 85% busy.** Each relay's two requests to all 31 cost more than their handling.

## The regression in joining

With 2,000 relays at once on 2 crowded cores, 20% were listed in 65 s. We found three causes by reading:

- A collector refused whatever did not fit among 32 waiting jobs, and had charged its rate for them. Those relays all came back together, 6 s later.
- Beyond 500 requests a second a validator did not note the prefix, and so gave the collector no part.
- The collector asked its peers only after 500 ms.

Relays now wait up to 5 s for a turn, every request is noted, and the collector asks at once. Our first version gave up on a certificate after 2 s, and on those cores listed **0.4%**: all began, and none finished. A slow one now only gives up its place.

On 6 quiet cores, the old build listed all 2,000 in 16.9 s and the new in 14.1 s, on 0.52 and 0.45 cores of a validator (one run each). So most of the regression was not in those causes.
Signing prefixes now runs at a low priority, and we think that the lab's relays, on the same cores, starved it. We did not confirm that, nor run the final build on crowded cores.

On 12 quiet cores, with every default limit on, **12,000 relays at once were all listed within 50 s**, and half within 32 s (one run, 4 validators). The epoch ended about then. 96% were paid for it, and the 99th percentile waited 5.9 s. **40,000 were not run.**
