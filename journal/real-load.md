# The load that real clients and relays bring

## The problem

The full form's users signed once a megabyte, and its relays shared 200 connections to each validator. By reading, a real client signs within 0.25 s of any byte, and a real relay opens new connections to read validators' clocks.
A model gave five times the closing receipts, and 2 handshakes for each relay in the last 6 s. If so, every earlier run at "Driftway" was lighter than Driftway.

## The counts

These are two runs of the live form at 30d6a837, with 200 real clients that had Driftway's classes and bytes. We read one validator's count of receipts, and the relays' sockets. The machine was overloaded, and users got 85% of what they asked for.

| | Real programs | The lab, by default | With the new options |
| --- | ---: | ---: | ---: |
| Receipts claimed for each user, from 6 s before the end | **0.97** (194 in all) | 0.25 | 1.10 |
| Handshakes for each relay, in those seconds | **1.75** (7 in all) | 0 | 2.0 |

- **Receipts** come from a run with epochs of 150 s, 8 relays and 4 validators. The lab's figures are those of `ending`, with 10,000 users. So real clients bring **four times** the lab's closing receipts: 1.9 million at Driftway, and not 0.5.
- **Handshakes** come from a run with epochs of 600 s, 4 relays and 10 validators. Three relays made 2 each in the last 5 s, and the fourth made 1, and 2 more 13 s before the end. Earlier in the epoch each made about 2 every 100 s, which we take to be its heartbeats. That run's ledger stalled at the end, so its receipts are not used.

Both samples are small. They confirm the model, and do not refine it. All users were online, and fetched at random.

## What we built

`--receipts object` has a modelled user sign for each transfer. `--connections own` adds the handshakes. The full form and `ending` take both.

| For relays' connections | Verdict |
| --- | --- |
| A real connection for each | A host has 20,000 files, and `ending` would need 120,000 |
| Charge the validator some CPU | It takes a switch in the validator, and misses the port's limits and the trips |
| **A real handshake whenever the relay's own connection would be new, and then the shared one** | Chosen. It adds a request for the clock, unless that is what was asked, and closes early. It leaves out what idle sockets cost. |

In the full form both are off by default, since they take more hosts, and older results could not be compared. **Driftway has not yet been run with them.**
