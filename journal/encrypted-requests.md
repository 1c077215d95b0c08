# Encrypting requests to validators

## The problem

Answers carry certificates, so we had sent requests in the clear. An outside review showed what that gave away. A wiretap near one
validator read every relay's address and secret, since relays announce to all. A relay that forwarded a withdrawal could pay for one of its
blinded points first, which frightened the wallet into showing that relay its serials. And a relay could answer a pass with its friends.

A user behind a firewall knows only the genesis and three relays. It has no list of validators, and the founders may all have left.

## Options

| For forwarded requests | Verdict |
| --- | --- |
| TLS from the user to a validator, through a stream that the relay opens | One scheme for both cases, with forward secrecy. But validators would hold a connection for each of two million users, and the connection would join a user's account to its channels, which blind notes are there to prevent. |
| HPKE to each validator's own key | The user needs a certified list of validators and their keys, and must do the failover itself, at a full round trip for each dead one. It protects no better: a relay that colludes with one validator drops requests until the user turns to that one. |
| HPKE to the X25519 form of a validator's identity key | Needs no new key, and uses one secret in a third scheme. |
| **HPKE to one key that all validators derive** | Chosen. One certificate, checked against the genesis. The relay keeps its failover. The secret is a threshold signature, as the directory's is, so there is no ceremony and nothing on disk. |

We use the `ohttp` crate and not bare HPKE, because HPKE says nothing about the answer, and RFC 9458 does.

| For direct requests | Verdict |
| --- | --- |
| Seal those too | One scheme, but any validator, or whoever later learns that hour's key, could read recorded descriptors; and a relay could not tell which validator had answered an announcement. |
| TLS with the identity key as the TLS key | The account, the vote and the handshake would share one secret. |
| TLS with a pin in the network file | Every existing network file, and every `stake validator`, would need a new field. |
| **TLS with a new key at each start, signed by the identity key** | Chosen. The network file already names the identity. |

## What the relay no longer does

It used to check each answer, so that one lying validator could not block its users. Now the user checks, and asks again with `skip` one
higher. A true "no" therefore takes a round trip for each validator, where it took one in all. Users rarely get one.

It also used to check signatures, so that a forger could not get the relay's address into the validators' slow lane. That is now
the validators' business: see [fees](fees.md).

## Replays

We keep no table of requests seen. It would have to be shared by all validators, since a relay's failover is itself a replay, and
hold two hours of requests. Every request is safe to repeat, each answer has a fresh nonce, and sizes are padded. What a replaying relay can still do is what
any validator can: have a refused order run later, until it expires.

## What it costs the receipt path

`tollgate-lab flood --channels 2000000 --relays 40000`, in turns on one noisy machine of 8 cores that also runs the load. The later
builds include other changes of the same days.

| Build | Runs | Validator µs a receipt: median (range) | GiB |
| --- | ---: | --- | --- |
| Before | 7 | 12.5 (11.3 to 14.1) | 0.9 to 1.0 |
| With encryption | 3 | 13.9 (12.3 to 15.0) | 1.0 to 1.2 |
| And with [fees](fees.md) | 6 | 13.8 (12.5 to 16.1) | 1.1 to 1.5 |

We blamed TLS, and a profile gave it 0.6% of the validators' time, and the charging 0.2%. The profile also showed more page faults: opening
sealed requests had grown the future of *every* waiting request to 16 KiB. It is now under 4 KiB, and a test keeps it so. The flood has not been
run since.
