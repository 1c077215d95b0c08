# What the tests miss, by mutation

## The problem

The tests of money were written by those who wrote the code, and coverage says only that a line ran. `cargo-mutants` changes one operator or
return value at a time, and shows which changes no test notices.

    cargo mutants -f crates/ledger/src/disclosure.rs -f crates/session/src/relay/channels.rs    # and so on

## The run

It took 15 files of the ledger (accounts, channels, notes, probes' refunds, stakes, validators, the clock and the score) and 6 of the metering
(the payer, and the relay's credit, channels, claims, leases and sessions). Each mutant met only its own crate's tests. That is harsh on `session`, which the relay's, the
client's and the simulation's tests also drive, but those take minutes for each mutant.

| | Mutants |
| --- | --- |
| Tried, of 1,196 | 1,163 |
| **Not noticed** | **204**: 79 in the ledger, 125 in the metering |

None showed a bug in the code. These were the gaps that mattered.

| Gap | What a mutant could do unnoticed | Now |
| --- | --- | --- |
| A prober's allowance | Refund opening fees without limit; be used again in the next epoch; be shared between relays; keep too long | Tested |
| A relay's debts to two probers | Take more than its account could pay for | Tested |
| A note's nullifier on disk | Leave it out of a query's lookups, which would stop a validator | Tested |
| `Credentials::check` | Take another relay's channel, or a receipt over the deposit | Tested in `session`; the relay's tests had some of it |
| A relay's restart | Take the older of two totals; reopen a closed channel; trust a proof from before its start | Tested |
| A payer whose channel is revoked | Sign on it | Tested |

We ran three of the files again (`disclosure.rs`, `probes.rs` and the relay's `channels.rs`). Unnoticed mutants fell from 62 to 21.

## What is left

- Many are equivalent (`>` for `>=` where both do nothing), or concern only speed (`prefetch`, `build_index`) or pacing (when claims are swept).
- Real, and small: whether a debt outlives its relay's bond while bytes are held; how burned bytes are split between two debts; which report and which allowance
  prove a probe for a prober's pay; a lease's timers; the thresholds at which a score is lowered.
- One of our new tests was aimed at the split of burned bytes, and passes with that mutant too. A test that looks right can still miss.
