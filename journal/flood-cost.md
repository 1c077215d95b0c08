# Where a receipt's cost goes

## The problem

The flood had cost 7 µs a receipt on five machines of 8 cores, and later 11 to 14.5: up to 4.6 times bare verification, against a target of 2.5.

## What we measured

    tollgate-lab flood --channels 2000000 --relays 40000 --out flood

Five machines of 8 EPYC cores, one run each, with one validator under `perf`. Bare verification took 3.1 µs.

| µs a receipt | 40,000 relays | 2,000 relays |
| --- | --- | --- |
| **All** | **10.7 (3.4 times)** | **7.9 (2.5 times)** |
| Signatures | 4.7 | 3.8 |
| The kernel: mostly switching and waking threads | 2.0 | 1.4 |
| Copying, and the rest of libc | 0.6 | 0.3 |
| HTTP, TLS and Tokio | 0.8 | |
| BLAKE3; the ledger | 0.4; 0.4 | |

- **A quarter is paid for each relay, not each receipt:** 150 µs on every validator. A relay asks a second validator after 0.6 s, and the backlog lasts 4 s, so most requests reach several. That is also the part which
  TLS and the timing of connections have made dearer since the run of 7 µs. We did not run that build again, so this is an inference.
- **Signatures cost 1.5 times the yardstick** in place. The log carried 11% more transactions than were made, since two validators sealed the same one. The yardstick is the best of 30 runs on an idle machine.
- **Fresh memory is dear in a virtual machine.** With everything on one new machine, clearing pages took 9% of the time. In a machine that had run before it took under 1%. That may be some of the spread between 11 and 14.5.

## What was tried

Huge pages for all of jemalloc changed nothing: 9,840 samples against 9,940. The executor no longer copies each block's receipts, which is too small a gain to measure here. **The target is still missed.**

| Not built | Why |
| --- | --- |
| Checking a batch on only `f + 1` validators, and believing them | It would halve the signatures at four validators, to about 2.7 times in all. But the others must wait for their word, which adds a trip to every payout and cuts the rate over long distances. CPU is not what limits either. |
| Asking the second validator later | The 0.6 s is what gets a claim past a lying validator within the grace. |
