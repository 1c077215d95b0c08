# Changing the rules while the network runs

## The problem

Every program knew one version of each message and one set of rules. A release that changed a rule needed all validators to switch at the same block,
and nothing arranged that. Two validators on different rules would each sign their own checkpoint, so neither would be certified. Users behind a firewall
upgrade last, and need the network in order to get the upgrade at all.

The options below were compared by argument. Only the chosen ones were built.

## How validators say that they are ready

| Option | |
| --- | --- |
| A height written into the release | It fires whoever is ready, and whoever publishes releases picks the moment. |
| An account transaction, like a vote to evict | It outlives the program that sent it. A validator that was downgraded, or is dead, would still count. It also needs a nonce, and shares it with the operator's own commands. |
| **A field in the blocks that it leads, forgotten at each epoch's end** (BIP 9) | Chosen. It is said by the program that is running, and lapses by itself. It costs each member a block or two an epoch, and only while an upgrade is pending. |

Stellar has operators arm an upgrade by hand, and Sui's validators signal as soon as they run a release. We do as Sui does, since an operator who forgets
a second step is the likelier failure. `signal_at_most` gives the other way to those who want it.

## How many must be ready

With `n = 3f + 1`, and `f` who may signal and then fall silent:

| Option | Liars can veto | Liars can halt the log at the switch |
| --- | --- | --- |
| A quorum, at once | No | Yes: only `f + 1` honest members need be ready, and the rest had no warning |
| A quorum and a margin, as in Sui | Yes, if they are more than the margin leaves out | Yes, if they are more than the margin |
| Everyone | Yes. So can one dead validator. | No |
| **Everyone after one epoch, or a quorum after a day** | No | Only if honest members ignore a day of alarms, and only until they upgrade |

No threshold gives both, so the notice does the rest. Unlike BIP 9, nothing is ever locked in: the count is taken again when the switch is due. BIP 9
locks in because a miner's signal is a sample. Here every member is heard in every epoch, and a bad release should be revocable until the last one.

## What an outdated validator does

It exits. Staying up to serve a sentence would have meant a third state for every part of the validator, and a service manager that restarts it also picks up the new
program as soon as that is installed. The switch is the last step of the block that settles an epoch, so an old program can run all of that block and learn of it from its own ledger.

Reading the code for other ways to diverge found two:

- **A batch's unreadable transactions were skipped.** A liar could have sent a new kind of transaction early. New programs would have given it an outcome and old ones none. Worse, a validator that catches up
  does not check the signatures in final blocks, so a forged one that old voters had skipped would have run. Such a batch is now invalid, and a voter that can read it waits for its version.
  That wait is not a verdict. Verdicts are cached, and one that depended on how far a validator had got would have made it skip a final block's batch.
- **A snapshot that did not load was deleted as damaged.** A downgraded validator would have deleted both of its own, and fetched its peers' for ever. A snapshot's certificate now names its version.

## Clients, relays and probers

| Option | |
| --- | --- |
| ALPN, or anything else in the TLS hello | The hello must be a browser's, to the byte. |
| Both ends send a range, inside TLS | It tells every relay which release a user runs, and the rare ones are few enough to follow. |
| Two encodings of each message, chosen by a version byte | Proofs are certified once and passed from client to relay, so they can have only one. |
| **Only add variants. The relay names its version, and the client says nothing.** | Chosen. An old and a new client send the same bytes until one uses something new. |

The price is that a struct can never gain a field: it takes a new variant, and the old one stays for two versions.

We first meant validators to answer "you are too old". That would be one peer's word, and a fine way to send users looking for a download. The checkpoint carries the
version instead. Every node already verifies checkpoints, and their encoding is now frozen by a test.

## Trying it

`scripts/try-upgrade` rolls a devnet from this tree to a patched one, which halves the fee, adds to the snapshot, and has a new query and a new control message. One run, with 15 s epochs
and four clients downloading throughout:

| | |
| --- | --- |
| Downloads of 2 MB | 990 whole. None failed, except on a client while it was itself being restarted, which is not counted. |
| Bytes signed, and bytes credited to relays | Both 1,984,041,311 |
| The fee, under versions 1 and 2 | 2.00% and 1.00% |
| Old and new clients through old and new relays, after the switch | All four pairs carried bytes |
| The validator that was left behind | Warned three epochs ahead, stopped at the switch, and caught up once upgraded. The log then ran on its vote. |

Two earlier runs had four relays and one site. Both credited every byte that they checked, but one failed because a restarted relay got no more traffic: a client uses three relays, and keeps a site on one exit.
Going down to three relays was judged weaker, so there are four again, and each upgraded one is stopped once more so that clients use the spare.

Two runs of that form failed: 2 and 3 downloads were reset at the instant when a stopping exit's drain ran out. A devnet drains for 2 s, and eight downloads on one relay take 2.6, so that is the likely cause.
An exit ends whatever outlasts `drain_seconds`, so the test asked for what nobody promises. The relays now get the default of 10 s, and must finish within it. A second reader accepted the change.
The next run, from before that last assertion, had 1,775 whole downloads and none failed, with all 3,554,914,061 signed bytes counted once.

The script's first build also took the tree's libraries for the patched copy's, since Cargo names both alike. The copy now has a version of its own.

## Limits

- A client learns of a switch when it next asks the ledger anything. One that is off through two switches gets no warning, only the sentence that it is too old.
- Nothing spaces switches out. Validators who skip a release take two versions in four epochs.
- The engine's own wire, and that between a prober's machines, are outside this. Each still has one version, so changing the first needs a release that speaks both.
- That a release keeps the old encodings is checked by the test vectors and by `scripts/try-upgrade`, not by the compiler.
