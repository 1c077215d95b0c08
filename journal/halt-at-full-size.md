# Driftway through a halt, a lost disk and a power cut

This is one run of 30d6a837, and the first at full size in which the ledger lost its quorum.

    tollgate-lab run scenarios/driftway-halts.toml --form full --no-control --witness-hosts 1 --hosts … --host-index N --out DIR

It had 10 validators, 14 hosts of load and one host for 4 witnesses. Each had 8 virtual EPYC cores **without IFMA**. Their tunnels take one core at about 500 Mbit/s. It took 77 minutes.
The lab did not call it void, though the load's hosts were only a quarter idle after the halt. A debugger stopped one validator's idle main thread three times during the halt.

**The checker found no violation** in 1.9 million acknowledgements, and honest relays got 0.998 of their pay. **But the ledger came close to not returning.**

| Fault | What followed | The limit |
| --- | --- | --- |
| No quorum for 13 minutes | The first payout came **186 s** after healing. 4% of relays got part of their backlog only at the next, **1.15 epochs** after it. Memory reached 4.4 GiB. | About 30 s: 2.2 million receipts, at the 78,000 a second that these hosts saved before a later end |
| One validator is wiped, 30 s before an end | It served again after 131 s. **Everybody's payout took 11 s.** | 1.7 s |
| All lose power, for a minute | They served about 55 s after it returned, and paid in 2.3 s at the next end | |
| None, as the traffic ends | 1.8 s | 1.7 s |

## Where the time went after the halt

These are the median validator's figures, in % of its 8 cores. A running ledger makes 6 blocks a second.

| | Computing | Kernel | Idle | In, Mbit/s | Blocks | Receipts a second | Witnesses' host, idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before the halt | 17 | 12 | 65 | 27 | 2,099 in 340 s | 8,400 | 87 |
| Its first 2 minutes | 27 | 21 | 43 | 86 | 0 | 0 | 98 |
| Its last 2 minutes | 50 | 26 | **18** | **263** | 0 | 0 | 99 |
| 0 to 95 s after healing | 53 | 30 | 14 | **388** | **8** | 12,600 | 97 |
| 95 to 190 s | 54 | 29 | 13 | 397 | **14** | 20,400 | 94 |
| 190 to 260 s | 59 | 27 | 11 | 363 | 28 | 37,900 | 84 |
| 260 to 400 s | 63 | 21 | 13 | 177 | 497 | 4,200 | 90 |
| 400 to 600 s | 19 | 12 | 65 | 28 | 1,667 | 6,400 | 88 |

- **A halted validator is busier than a working one, and more so with every minute.** It does nothing but read callers who ask again.
- **After healing, those callers starve consensus.** One validator answered 22,000 requests a second, against 640 when calm. Of those, 10,300 got `not_yet` and 2,500 `busy`.
  In one sample its network threads had 4.2 cores, its signature checks 0.4 and its ledger 0.1. It saved 4 MB of batches a second, and read about 50.
- **The validators blamed the witnesses,** with "too few witnesses are cosigning", though those were idle. Their requests probably queued with everyone else's.
- There was no long tail: 99% of relays were paid within 5 s of the first.

A real relay asks twice a second in a halt, ten times its calm rate. By reading, `repeat_payout` in `crates/uplink/src/epochs.rs` never pauses for over 0.7 s, and claims are exempt from the budget of copies from an epoch's last minute on.
Users' requests were not counted apart. They probably cause the growth, since more users run out of credit as a halt goes on. A longer halt, or a larger network, was not tried.

## The payout of 11 s

The last claims were executed 2.2 s after the end. Almost empty blocks followed for 8 s, on validators that were over 40% idle, and the settling block was proposed at 10.1 s.
The grace probably waited for the wiped member, which could be heard but had no ledger yet, and so could neither sign nor abstain. That was seen once, and not confirmed.

## Faults of the lab

- It counted 782 relays as waiting for two epochs or more. All had left ([N340](bugs/bug-n340-departed-relays-wait-after-a-halt.md)).
- It gave `validator_peak_cores` as 22, on hosts of 8 ([N341](bugs/bug-n341-peak-cores-over-missed-readings.md)).
- Its relays took the ledger's time from one observer on each host, which asked five times a second. So they heard of the postponed end sooner than real ones would. Each now has only its own uplink's.

[Where the time goes](where-the-time-goes.md) has the same tables for a ledger that runs.
