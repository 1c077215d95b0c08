# Who becomes a validator

## The problem

All five promises rest on fewer than a third of the validators lying, and a review found that third on sale. The ledger seated
whoever bonded the sitting members' median stake, one at each epoch, and founders bond the least: 1 TB, refundable, which is 20 s of
Driftway's peak. Measured on a devnet:

| Stake | And | Result |
| --- | --- | --- |
| 1 TB | a ten-line listener, no validator | Every relay sent it its address and secret within 21 s. It was seated, and one founder's restart then stalled the log. |
| 2 TB | two stock validators, then stopped | The log halted for good with all four founders healthy. |
| 9 TB | 90 minutes | A quorum, and so the mint. |

There were three separate faults: admission needed nobody's consent; the engine treated an absent newcomer like a member who is
briefly down, and published its shares to go on; and the ledger took its own wish list for the committee, so it listed nominees to
relays and gave stake back to validators who still had to vote.

## Two rules for admission

The figures are arithmetic, for the founding guide's plan: 10 PB of credit, four founders, and 50 GB/s of traffic at peak.

| | A. Consent of a quorum | B. Votes by stake, with a floor tied to supply |
| --- | --- | --- |
| Rule | 1 TB, and an approval from over two thirds of those sitting | Anyone may sit. For a third of the votes to cost a tenth of all credit, the others must bond twice that. |
| A third costs an attacker | Three founders' consent, twice, for identities that they take to be independent. Money does not help. | 1 PB: 5.6 hours of peak traffic, refundable. With one vote each, two seats of 500 TB. |
| Every relay's address costs | The same consent, once | One seat. That is 500 TB with equal votes, but only the least stake with weighted ones. |
| An honest newcomer pays | 1 TB locked, and has to be known to the others | 500 TB locked: a 100 Mbps relay's whole income for 15 months, at full load |
| Founders lock | 4 TB | 2 PB, a fifth of all the credit that users need to circulate |
| Who decides | No single party; but a third can keep anyone out | The treasury, which holds all credit at first, and could seat a quorum alone |
| Engine | Unchanged | Weighted votes need weighted threshold keys: a dealing grows with the square of the shares |

We chose A. B fails "no single party decides" on the first day, because credit has no market and one account starts with all of it.
It also prices a seat for one of its two dangers only: weighted votes make a *third* dear, but a validator of any weight knows every
relay's address. A was built and B was not, since no measurement could change either objection.

What A gives up is open entry. The committee is a club that can close its door, and a quorum cannot tell whether two applicants are
one party. The guide says so. Also considered:

- **A or B, whichever comes first.** An attacker takes the cheaper, so it is only as strong as B, treasury included.
- **Founders' consent only.** It ends when the founders do.
- **Stake that must age.** It delays the 2 TB attack, and changes nothing else.

## A third by subtraction

Consent at the door is not enough. Two colluders among seven are under a third. If one honest member leaves they are two of six, and
can halt the log, though nobody agreed to that.

| Rule for leaving | Two of seven become a third? | Replacing all four founders |
| --- | --- | --- |
| At least four stay (the old rule) | Yes | Works |
| Leaving never lowers `f` | No | Sticks at seven: four newcomers join, and only one founder can go |
| Leaving never lowers `f` below what it was at the quorum's last decision | No | Works, if four founders approve four newcomers together |

The second was our first design, and the founders' own exit ruled it out. The third is what we built. A member who is refused can
still be evicted, which costs it nothing and is the quorum's consent to a smaller committee. Eviction may go below four: three honest
members are as live as four with one dead, and safer than four with a liar.

For the same reason an approval is *latched* when it reaches a quorum. Counted afresh against a growing committee, the founders' four
votes would stop being a quorum at six members.

## Seating only those who are there

| Option | Why not, or why |
| --- | --- |
| The newcomer sends a "ready" order | It proves only that a key exists, and the newcomer may die before the dealing |
| Seat it, and evict it if it does not vote | Meanwhile it counts as a fault, and with two such there is no quorum to evict with |
| **No dealing counts unless every newcomer has accepted it** | Chosen. It is checked in the log, so a lying dealer cannot waive it, and a newcomer accepts only when it has caught up. |

That makes an absent nominee block its round for ever. So each nominee is a change of its own, and changes take turns by the log's
clock. We first thought of a turn for each epoch, but a dealer waits 15 s for a dead member, and test networks have 5 s epochs: an
eviction would never have finished.

One mistake reached the main branch. Like any other role, a validator could call its leaving off by bonding again. A member with room
to leave could so change the nominees in every block, and restart every dealing before it finished. Unbonding now gives up the
approval, which also made the rule shorter.

## What it costs to stop or capture the network

These are for Driftway, founded as the guide suggests: 4 validators, 10 PB of credit, and 50 GB/s of traffic at peak. The validator set is permissioned, so its safety rests on founders who are independent, and who admit only those whom they know to be.

| Aim | Way | Cost | Remedy |
| --- | --- | --- | --- |
| Become a validator, and learn every relay's address | Pass for an honest operator. Stake alone is never enough. | 1 TB, refundable, and the approval of 3 of 4 | Eviction, but what it has learnt stays known |
| Halt the ledger | Be admitted twice, and then stop | 2 TB, and a quorum's approval twice | A restart |
| | Coerce or break into validators | 2 of 4, or 3 of 7 | A restart, if the others keep their disks |
| | Flood validators' links | The bandwidth of 2 of 4, for as long as it is to last | None in Tollgate. Nothing is lost meanwhile. |
| Keep newcomers out, or a liar in | Refuse to vote for the change | 2 of 4 | A restart |
| Fork the ledger | Equivocate, and split the honest validators | 2 of 4, and control of the network between the others | None. A restart must pick one side. |
| Forge certificates and notes | Hold a quorum | 3 of 4 | A restart replaces the keys, but keeps whatever was forged |
| | Collect old keys | The identity keys of a quorum of **any past committee** since the last restart | They forge no note, and certificates only to a node that has been off since. Leavers should destroy their keys. |
| Hold half of the probers' draw | Stake credit | As much as all other probers hold: 40 TB at first, refundable | None. That a ring holds at most 10% is an assumption. |
| | Restake probers' pay | No effect among 400 probers. In a week, 10% of the stake grows to 13.5% of the places among 30, and to 30% among 10 (a model, from before [places followed stake](bugs/bug-l1-committee-places.md)). | More probers |
| Fill 1 GB of validators' memory | Transfers to new accounts | 4 TB of fees, and again every 70 minutes unless 64 KiB stays in each account | A higher `open_fee` |
| | Deposits of 64 KiB into new accounts | **850 GB of credit, refundable**, and an hour or two of a GPU. After the first 20 MB, each account lasts 70 minutes, and its credit is then burned unless it is moved. | A lower `all_work_us_per_s`. None against proof of work. |
| Keep 8 of a validator's cores busy | Receipts that pay for themselves | 8 GB of fees a second | Relays are still served in turn |
| | Worthless receipts under bonds | 80 TB of stake, refundable | The same |
| Use up the free allowance | Reads, and payments that fail | 13 IP prefixes | Claims have their own queue. Users do 2 ms of work for a read. |
| Move users to a false ledger | Give them a false network file | Their trust | A node follows a restart by itself only if over a third of the last validators and a quorum of their witnesses approved it, and never on an invitation's word. Whoever wrote the file can take that wallet's credit. An invitation can lead a newcomer only to another network, where nothing that she signs is valid on this one. |

These gain nothing:

- Being admitted and never starting. Such a nominee does not join the committee.
- Waiting for honest validators to leave. Leaving cannot lower `f` unless a quorum consents.
- Tapping a validator's link, or forwarding users' requests. Both are encrypted.
- Giving a node false validators. The list is certified, though a node that has never seen one can be shown an old one until it reaches an active validator.

## What a nominee could learn

Listing only the engine's committee to relays closed the leak that the review found. Reading the signer showed two more:

- A validator sent its part of every signature to *all* peers, under the hash of the subject. For a relay's certified IP prefix that
  is a hash of 24 unknown bits.
- Any peer could ask for a signature that had been made, and so test an address, or get the directory's secret.

Both statements are now signed among the committee only. The log, snapshots and epochs hold no address: a relay's tag is a hash of
that same confidential signature.
