# Homes, and deals that take one request

## The problem

Every relay asked every validator for a sighting and sent each its descriptor, about every 100 s. At 200,000 relays that is 2,000 TLS handshakes and 4,000 requests a second at each validator, whatever the committee's size: 2 to 4 cores.
A new pass took `f + 1 + 3 x (2f + 1)` requests, which is 74 with 31 validators, each charged a pairing. And a liar could still add its friends to the deal ([K15](bugs/bug-k15-one-validator-deals.md)).

## Announcing

Only the chosen design was built. The others' figures are computed for 200,000 relays and 31 validators.

| Design | For each validator | Verdict |
| --- | --- | --- |
| Descriptors on the log, encrypted | 2,000 a second, kept and replayed | No. A halt would stop the directory, which is when it matters most. |
| Everything through homes | 130 handshakes and 2,000 signatures a second | No. Lying homes could hide a move, and an uncertified address must be seen firsthand. |
| **Changes to everyone, heartbeats through 2 homes** | The same, and 3 changes a second | Chosen |
| Heartbeats as `(relay, serial, signature)` | 104 B, not about 300 | Not built. It saves 6 Mbit/s beside a log of 110, and a wiped validator would need a second message. |
| Homes for a whole epoch | A fifth of the handshakes | No. Two liars would then hide a relay for half of the 2 epochs that it stays fresh. |

Homes move on by 2 places in a fixed order. With random homes a bound holds only with some probability. With a fixed order, 8 heartbeats reach 16 different validators, which is more than can lie among 46.

**Our wrong guesses.**

- *A home that sees the relay elsewhere starts a call to everyone.* With 10 liars that is 55% of all heartbeats. A vote among the first few in line still errs one time in five. So a relay remembers the last `f` that raised an alarm, and does not heed them again.
- *A home passes on only what is news to it.* A lying home could then tell the other home first, and nobody else.
- *A heartbeat shows that the relay lives now.* A liar could save some up, and keep a dead relay listed. One that does not come from the relay's prefix counts from its serial, which is a time.

Three other costs grew with the relays. Each asked every validator for the committee's list once an epoch, which is 450 handshakes a second. It now asks 3, and everyone only if the list has changed or stalled.
 The directory's file was rewritten 20 times an epoch, which is 1.6 GB at 200,000 relays, and is now held to 128 KiB a second. The cache of prefixes' certificates emptied itself at 131,072, and now keeps those of all listed relays.

## A pass

| Design | A user's requests | Validators' work for a pass | Verdict |
| --- | ---: | --- | --- |
| The union of `f + 1` answers, by every route | 74 | 74 pairings | Removed |
| A threshold certificate on the deal | 1 | 21 partial signatures, a recovery and a pairing | No. It needs a quorum that agrees exactly. |
| A certified root of the directory | 1 | None | No. To check a deal, a user would need the secret and 256 other relays. |
| **The validator collects `f + 1` Ed25519 signatures on the same deal** | 1 | 1 pairing, and 11 deals and signatures | Chosen |

Peers do not check the pass, since a member knows every address anyway. The signed digest leaves out serials, in which honest validators differ all the time, and covers contacts, so that a liar cannot spoil an honest deal with old addresses.
If the validator that is asked is the odd one out, it says so and the user asks the next. A survey of a pass asks 3 routes for one validator's word, and asks for signatures only if that shows a stranger.

### Validators that knew the same relays and dealt others

About one newcomer in 100 never got a deal. We first blamed proofs of work that reached the wrong validator, and then lost announcements. But all four validators knew all 256 relays, and 11 of 134 attempts at a deal still found no second signature. With the change below none did, for as many newcomers.
The dealer computed weights whenever one relay in 16 was new. The last few had none until the epoch settled, and which few depended on the order of arrival. Where all four deals differ, asking again does not help.

| Design | Verdict |
| --- | --- |
| Weigh at each announcement | No. A launch would take quadratic time. |
| Give new relays no weight until the epoch settles | No. A launch or a wiped validator would deal by nothing for an epoch. |
| **Also weigh after any change, and then pause for 100 µs a relay** | Chosen. Validators agree within 26 ms at 256 relays, and 20 s at 200,000, where so few changes touch few passes. The pass's cost there is not measured. |

That weighing counts a relay that has moved as still in its old prefix. Otherwise its users' passes would lose it at once, or its neighbours would get its share while it kept it too.

## Measured

`tollgate-lab swarm` runs real relays. Old and new ran in turns, three times each, and the new program also had a shorter grace. Neither run isolates the saving, since relays kept their connections, and it is handshakes that homes spare.

| A validator's cores | Before | After |
| --- | ---: | ---: |
| 200 relays, 7 validators on 3 cores, 8 s epochs, once all are listed: median and range of 9 epochs | 0.146; 0.139 to 0.155 | 0.127; 0.121 to 0.190 |
| 1,500 relays, 13 validators on 16 cores, 50 s epochs, while the last still joined | 0.31, 0.34, 0.35 | 0.26, 0.44, 0.46 |
| The longest wait to be listed, in those | 48, 51, 53 s | 49, 59, 62 s |

The second load is mostly a launch, which still calls every validator. We did not find why two of its new runs listed relays later. At 200,000 relays, 0.3 cores is computed and not measured.

## What is left

- A prober still asks every validator where its relays are: 540 MB an epoch from each, at the target.
- [N105](bugs/bug-n105-restart-in-a-halt.md) is as it was. A wiped validator in a halt lacks the directory's secret, and an old disk does not know who has left.
