# Payments from before version 3: one confirmation

## The problem

The ledger remembers a payment by its name, and payments made before protocol version 3 have none. Only `wallet.history` records them.
A wallet that was restored from a backup or its phrase, or a second device, therefore paid an old `--id` or list again.

Four rounds of outside tests each found a way past the guard against that: [known 3](bugs/bug-known-3-restored-wallet-pays-twice.md),
[stakes 3](bugs/bug-stakes-3-restored-before-the-upgrade.md), [handover 2](bugs/bug-handover-2-restart-hides-a-restore.md) and
[handover 3](bugs/bug-handover-3-old-device-pays-an-id.md). The guard looked for nonces that the history could not explain, and each left an expected failure.

## The options

| Option | Size | Result |
| --- | --- | --- |
| Go on guessing from nonces | 196 lines and 3 kinds of false history entry, 2 timers of a week, and an append for each withdrawal | 4 tests paid twice. It could not cover keys with a stake or swaps, or emptied accounts. Its question was answered by running the command again, which is what a script does by itself. |
| Ask about each unknown id, for ever | Not built | Safe, but no script could ever pay on an upgraded network. |
| **Refuse until the owner confirms, once** | About 60 lines, 1 entry, no timer | Those 4 tests pass as tests of the refusal. Each older key's scripts stop once. |
| Also have the ledger refuse unnamed transfers from version 4 | Not built | See below. |

## The choice

On a network whose genesis is older than version 3, a wallet refuses each id, list and named sale that it does not know, until `wallet confirm-history` has run.
The confirmation is a line of the history, and is written only once the ledger has names. So a backup either has it and every unnamed payment before it, or asks again.
A network that was founded at version 3 or later never asks.

These are not refused:

- An id that the history or the ledger has. It is reported as paid.
- A key that a client of this release has just made. It has no past, so it confirms itself.
- A payment with no id, and a page's form. Their ids are drawn at random, and end in a fixed tag of 8 bytes by which the wallet knows them. A new kind of `Origin` would have been plainer, but a running client of a99c1319 could not have read it.
- A list with `--again`, which already means that repeats are wanted.

## Why unnamed transfers stay valid

Refusing them would stop a device that still runs c20f3a7e from paying an id after the owner has confirmed. We did not, for two reasons, both from reading:

- `Transfer` is the first action in the specification, so any program that signs its own transactions may use it.
- a99c1319's own wallet uses it to empty a key's account (`call::empty`), and that release may stay one version behind.

So they are refused only for an account that has asked for that, which [the confirmation now does](bugs/bug-handover-3-old-device-pays-an-id.md). The run below came before that.

## On the real programs

c20f3a7e founded a devnet and paid an id, and the network was then upgraded to version 4. This was run once.

| Command | Result |
| --- | --- |
| That id again, with its history | Reported as paid |
| That id from a copy of the key, and a new id | Both refused |
| The new id after `confirm-history` | Paid |
| The new id again, by c20f3a7e with the copy | **Paid again**, with a warning that the program is too old. We had hoped that it would refuse to run two versions behind. |

## Wrong guesses

- Earlier entries held that refusing every upgraded key once would break too many scripts, and that emptied accounts had no fix. The wallet cannot know, but it can refuse, and one refusal costs less than the guard did: after a restart of the network, that asked about every id for a week.
- We first meant to exempt every gift, as the old guard did for clients. But `/v1/invite` and the library take ids from programs, which repeat them.

## What else went with version 2

The wallet and swaps no longer ask which version runs, and always sign named transfers, dated passes and named locks. Swap files are written in format 2 only, and format 1 is still read.
Tests of old histories now write an earlier release's lines themselves, and send a plain `Transfer` to a current ledger.
