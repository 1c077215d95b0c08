# Trusting the Ed25519 library

## The problem

Every receipt is checked by `commonware-cryptography-curve25519`, which calls itself alpha and picks one of three arithmetic backends by processor. Validators check receipts
as they execute, so one signature on which two backends disagree would fork the ledger.

## Options

| Option | Verdict |
| --- | --- |
| Replace it with `ed25519-zebra` | Checking receipts is most of a validator's work, and this library was chosen for its speed. `curve25519-dalek`, under zebra, also picks its arithmetic by processor. |
| Check twice, with both | Slower than either. |
| **Keep it, and hold each backend to zebra** | |

Signing no longer uses it: that moved to `ed25519-dalek` for [another reason](channel-ids.md).

## The test

`crates/protocol/tests/ed25519.rs` makes signatures with `curve25519-dalek`'s group operations, so that it can build valid ones that no signer would: keys and nonces with torsion
components, points of small order in all 14 encodings, and scalars with long runs of ones. Half are then damaged, by a flipped bit, a patterned field, a `y` above the prime or an `s` plus the group's order.
Each is checked alone, in a mixed batch of up to 4,096, and, if bad, as the only bad one in a batch. Every verdict must be zebra's. ZIP-215's 196 small-order cases are checked too.

| Backend | How | Valid | Invalid | Disagreements |
| --- | --- | --- | --- | --- |
| AVX-512 IFMA | natively | 1,033,007 | 969,447 | 0 |
| Portable | `qemu-x86_64 -cpu Nehalem` | 104,215 | 98,224 | 0 |
| NEON | `qemu-aarch64` | 52,740 | 49,543 | 0 |

The test command runs 20,000 new cases on the local backend, and `scripts/ed25519-backends` holds the commands for all three. We ran those one by one, with the aarch64 standard library
built from source, and not through the script.

## What it cannot show

The fuzzing is random and not guided by coverage. A carry bug that needs one operand in 2^60 will not be found in this way, and an attacker who reads the code can aim at it. The version is pinned, and an upgrade should repeat these runs.

## Zebra, where Commonware has no vector arithmetic

Commonware's portable backend is no longer used. Without IFMA or NEON, zebra checks signatures, [in 3/4 of the time](flood-cost.md#third-attempt-a-faster-library-without-ifma).
The test above is then what holds the two libraries together, so it must run on a processor with IFMA or NEON. On any other it only compares zebra's batches with its single checks.
