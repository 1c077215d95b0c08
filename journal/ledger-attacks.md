# Attacking the ledger afresh

After [admission](committee.md), [restarts](restart.md), [fees](fees.md), [encryption](encrypted-requests.md), [probers' pay](prober-pay.md) and
[channel ids](channel-ids.md) were built, a reviewer who had written none of them attacked them, by reading and with throwaway proofs. Each
result says whether it was **measured** or only **read**. Runs on a devnet had four validators, three relays, five probers and 12 s epochs, on a
busy machine, once each.

## What broke

### False validators

Every answer of the ledger's is certified, so a node's list of validators was treated as a hint. But relays announce their addresses to all on
that list, and it was kept up by a vote among those already on it. Whoever got enough entries in once could vote the others out. **Measured**, with the
stock relay:

| Attacker | What it did | Before | Now |
| --- | --- | --- | --- |
| On the relay's path, with no key and no stake | Cut off the validators for 3 s, and answered for the seeds with 12 made-up ones | Had the relay's address and secret in 5 s. Within 13 s the saved list held only impostors, and still did after a restart. | Was sent nothing. The list kept the real four. |
| One validator of four | Named 11 made-up ones, while two others were cut off for 3 s | Within 23 s the saved list held only it and its impostors, so evicting it would not have helped | The made-up ones were sent nothing. The list kept the real four. |

| Remedy | Verdict |
| --- | --- |
| Need more votes | The voters are the list. It also does nothing about seeds. |
| Seeds over HTTPS | Brings in certificate authorities, and leaves the lying validator. |
| Certify ids only, and leave addresses as hints | TLS pins the id, but a liar could still send a node to wrong addresses for all the others. |
| Certify whole endpoints only | Founders have none in the ledger, and validators' own files may differ. |
| **Certify the ids, and the addresses that the ledger has** | Chosen. Any other address counts once its member has answered there. Both votes are gone. |

The impostor in the "Now" column was the unchanged one. Forged lists, old lists and false hints are in `crates/uplink/src/follow/tests.rs`.

### Pay without probing

Both were **measured** in the ledger. [Probers' pay](prober-pay.md) has the remedies.

**Odd change, refunded twice.** Naming a channel refunded its opening fee, and the part of its change that was under the smallest note. Named at a total of 1, that
part is 65,535. Named again at 65,536, those bytes came back too, and the change was whole. With no download and no relay's help, eight channels gained
458,745 units for one assignment. For a tenth of the stake at Driftway that would be 17 GB an epoch, over a quarter of its honest share of the 2% fee.
After the fix, the same steps lose 65,535.

**"A fifth of the relays" counted identities**, which cost 1 GB each and can share one slow link. Beside one honest relay we put identities of 1 Mbps on one
IP prefix. They served every prober, and signed delivery statements only for one that was idle.

| Identities | The idle prober's pay | Each of eight working probers' | The same two, weighted by score |
| ---: | ---: | ---: | --- |
| 0 | 0 | 23.7 MB | 0, and 23.7 MB |
| 1 | 20.3 MB | 20.3 MB | 0, and 22.8 MB |
| 4 | 160.4 MB | 0 | 5.5 MB, and 19.4 MB |

In the last row the identities were reported at 1 Mbps each beside an honest relay of 8, so they may hold more than the fifth that the rule bears.

### Growth by splitting

A committee seats a prober once, so in a small network new least bonds draw more than the same credit left in an old one. This is a **model**, on the real
draw: 1,000 relays, everyone probing, fees of 1.5% of the first stake in each epoch, and a tenth of the stake that moves its pay into new bonds.

| Probers | Its share of places after a day | Three days | A week |
| --- | ---: | ---: | ---: |
| 10 | 15% | 22% | 30% |
| 30 | 10% | 11% | 14% |
| 400 | 10% | 11% | 10% |
| 400, and it declares endless links | 11% | 11% | 11% |

### A relay's own refusals

**Read.** A relay could answer a sealed request with an unsealed "kept out of the log", which the wallet took for a validator's, and
which made it treat its own new notes as someone else's purchase. Such an answer now counts as none, and a test keeps it so.

## The first audit's proofs

All were **run**, with the least change that made them compile.

| Proof | Then | Now |
| --- | --- | --- |
| A reused channel id bars a relay | 282 epochs | 0: the second channel has another id |
| One receipt pays two relays | 3 MiB each | 3 MiB, and 0 |
| Two lucky committees, 1,000 epochs apart | 13,176 Pbps | 156 Mbps. One alone gives 185. |
| A prober takes back ordinary traffic | 377 MB | 20 MB of 377, which is one probe's allowance |
| Nine least stakes | 9 of 13 seats | None nominated |
| A restart ties a wallet's account to a channel | Yes | No |
| A relay has a wallet show its notes | 8, its next channel's among them | Only the one that the relay paid for, even with requests in the clear |
| A prober that reports and never visits | 2.67 MB an epoch | 0 in five epochs |
| Copies of one receipt, for 10 s | 1,286 transactions | 226 |
| Receipts for no channel, under a bond | 1,100 | 151 |
| Units hopping between accounts, from 256 addresses for 40 s | 257,000 hops | 1,024, one for each fee paid |
| 1 TB and a listener | Seated, and sent every address | Neither seated nor listed after four minutes |
| 2 TB and two validators that stop | The log halted | Not seated in 90 s, and the log went on |

The three floods were `copies`, `ghosts` and `accounts` of `crates/uplink/examples/spam.rs`. The listener speaks no TLS, so that it heard nothing proves
little; what counts is that validators did not list it.

## What held

- **Unbonding in the same moment as a burst of worthless claims**, which are charged only to an active bond. **Measured**: 473 ran in 15 s, against 398 without
  the trick. One claim that lands early puts the bond in debt, and that outlasts bonding again.
- **Read**, with nothing found: a seat or a third of the votes without a quorum; blocking an eviction with absent nominees or changes of mind; what a
  nominee can have signed; free transfers, also to oneself; using a proof of work twice; sealed requests for a relay's own prefix or for whole tables;
  spending a note on both sides of a restart; and money made, panics or divergence in the new ledger code.

The restart procedure and eviction were not attacked on a running network, and the engine's voting rules were not reviewed.

## Smaller attacks that are not defended

**Money**

- Self-dealing cannot be seen. It only loses money, but any reward for volume would change that.
- A gift is an ordinary account. Whoever gets it can transfer or stake all of it.
- A client pays for junk with valid TLS framing until the application hangs up, and for an upload that a relay acknowledges and drops. A relay that also says `CreditBlocked` can get 128 KiB more for each such connection, if it sent that much, and is the last choice for new ones while it says so. [No client can refuse that](bugs/bug-s1-cancelled-downloads.md#why-junk-cannot-earn-nothing-more) and keep promise 5.
- A relay can keep a channel's change locked until its claim window ends: 2 days.
- A relay that is cut off for longer than the claim window loses what it has not submitted. One that has also lost its disk can be made to serve a spent channel again.
- A probe whose prober stays away until the ledger has forgotten its channel is paid like a user's traffic. A relay that closes the channel [makes that an hour](bugs/bug-n9-closed-probe-forgotten.md).
- The ledger knows a paid-for note by a 120-bit fingerprint. A collision costs about 2^60 hashes, and gets one more note of at most 256 MiB signed for nothing.

**The log**

- Nothing tells a quorum whether two applicants are one party.
- One lying validator can [slow blocks](bugs/bug-v1-private-batches.md) to nearly a timeout each, and make the others [keep 8 snapshots](bugs/bug-k17-snapshot-overtaken.md).
- Validators are never slashed. One that is restored from an old disk counts as faulty until it has caught up.
- With no witnesses, or with a third of them restored too, a whole quorum that comes back with old disks can begin a second log if no relay or prober objects in time.
- A quorum of any past committee's identity keys yields prefix tags and the directory's secret. It can also mislead a node that has been off since its time and hears nobody else.
- One validator's key and data folder together give the directory's secret and the last two gateway keys.
- The record of notes [grows for ever](bugs/bug-n168-notes-are-kept-for-ever.md). Withdrawing notes and reclaiming them costs no fee, so anyone can add to it as fast as the free allowance or proof of work lets them.
- Whoever has thousands of IP prefixes and a GPU can crowd out users' requests, though not relays' claims.
- A relay cannot ask for proof of work, since it must look like a web server. So a flooder shuts out newcomers who share its address.

## What remains

All **read**.

- A node that has never seen a certified list can be shown an old one, and will announce itself to that committee until it reaches a sitting validator or a seed.
- A client that has just started likewise takes any gateway key that was ever certified. So a former validator that runs its first relay can read its requests, until the
  client sees a recent certificate.
- Approvals and votes never expire. A nominee can wait until the committee has shrunk, and start then. A quorum should evict one that does not appear.
- Refunded opening fees give a prober eight free channels for each assignment, and it can make assignments by bonding relays that do not exist.
- With few probers, splitting still gains, as above.
