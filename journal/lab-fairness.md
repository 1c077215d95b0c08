# What the lab passed over, and what it flattered

## The problem

A scenario's rule is that whatever the lab cannot act out goes into `not_run`. The lab kept it for keys that it did not
*know*, and broke it for keys that it knew and did not *use*. We went through every key, and every pairing of an event or
an adversary with a target, in both forms.

| Found | Form | Now |
| --- | --- | --- |
| `inflate_claim` and six more attacks on the score did nothing when their target was `ring`, and were reported with an honest relay's figure | both | They fall to the ring's members that can do them |
| The same with a target that cannot do them, or that earlier groups had used up | both | Listed |
| `dust_channels` ignored `aim` | both | Acted out |
| `{dist = "pareto", median, sigma}` passed for log-normal; a stray key in a distribution, and a round trip between unknown regions, were dropped | both | Listed |
| A relay slower downwards than upwards was judged by its faster way | both | By the slower |
| `throttle_links` on users and validators, `clone` of relays and seats, `block_from_users` of anyone else | live | Acted out; they were listed |
| Clock errors, `queue_ms`, `burst_s`, `down_over_up`, `prepaid_over_need`, `nat`, `exit_share`, `users_reach_only_relays`, `user_loss`, `upload`, `object_kb` | full | Modelled: see [the full form](../docs/lab.md#the-full-form) |
| `audit_from_scratch` was skipped; a partition ignored `share`, and took `relays:busiest` for all relays; a `disconnect` with only `return_within_s` never ended | full | As in the live form |
| Disks, clocks and clones of users, relays and seats | full | Modelled; they were listed |

The first row was the dangerous one: it would have passed a scenario whose cheats never cheated.

## Keeping it so

- **A table of what each form supports** is the obvious guard, and only says what somebody once believed.
- **Noting at run time which keys were read** fails here, because the population samples every key for both forms.
- **Changing each key and seeing the outcome change** is the real test, and needs two runs for each of a hundred keys.

We chose something cruder. A test takes the fields of every type that a file is read into, and requires each, or what the
shared code makes of it, to appear in each form's own code outside comments and tests. It cannot tell use from mention, and a
key with a common name slips by. But it fails as soon as someone adds a key and acts it out in one form only. Pairings of kind
and role are exhaustive matches, so a new kind does not compile until it says whom it suits. `scenarios/corners.toml` runs the
unusual ones; its first live run found a client that blamed its first hop for two dead exits.

Some of the full form's keys move little. No client, relay or seat reads its wall clock, so a wrong one changes nothing, and a
queue shows only in a newcomer's first byte.

## Users who could check before they paid

The lab's users read the client as a library, checked each byte before taking it, and called `reject` on junk. Nobody behind
SOCKS can. They now sit behind the proxy's own copying loop. One run each, of `watchers.toml` with `drop_and_pad` for its adversary:

| | Checking first | Behind the proxy |
| --- | ---: | ---: |
| The cheats' pay over what they delivered | 0.979 | 1.008 |
| Transfers that got junk | 62 | 503 |
| Times that a client left a relay for junk | 58 | 0 |

So the money was flattered a little, and the user a great deal: a client that is never told of junk stays with the relay that
sends it. The lab's bytes have no TLS framing, so the proxy's check on that never fires, as against a cheat who forges it.

The client was then taught to leave after three such hang-ups in a row (55ebc9d). The same scenario gave 1.003, and 321 transfers
with junk. Four runs of `cheaters.toml` at a quarter of its size gave that attack 1.005, 1.016, 1.006 and 1.005.

## Seats that fetch from where users do

The lab's seats fetch from the users' origins. A real seat does so only if its operator lists public `files`, and we can ship no such
list: the sites would not thank us, and every relay would know it. So the seat now warns when it has none, and the lab can run both
kinds. What is still kind is that the lab's seats know all the origins, and its users favour none. It hardly matters, since a
probe's address or its shape gives it away without help. With no files, `watchers.toml` gave destinations an AUC of 1.000 in place
of about 0.5, and `favor_probes` 2.9.
