# Keys: eight of them, no dealer, and no share on any disk

## The problem

The network's key and the mint's seven keys must be made without a dealer, and handed on as validators
come and go. Clients hold the public keys for good, so a lost key is the end of the network and of every
note. In the trial before we began, shares were files in the data folder. A wiped validator signed again
two of the engine's epochs later, and until then killing one other halted the chain. Worse, with four
validators, two lost disks would have lost the keys for ever: resharing takes three.

## Where shares live

| | A wiped validator | Two of four wiped | An old identity key, stolen later |
| --- | --- | --- | --- |
| In the data folder, replaced by resharing | waits for a round of dealing, and needs every other member for it | **keys lost** | harmless, if the shares were really deleted |
| Beside the identity key | fine | fine | harmless likewise; but that file changes at each handover, so backups of it go stale |
| Sealed to the identity key, in public (chosen) | opens them again as it starts | fine | opens that committee's shares |

We began with the first in mind, and changed on working out its second column. The price of the third is
real: a quorum of a past committee's identity keys yields the network's keys. But resharing never made old
shares useless to those who kept them, and whoever steals a serving validator's identity is dealt its next
shares under any design. A key that can be lost seemed worse than one that asks leavers to destroy theirs.

A player seals the secrets as it accepts them, signs the envelope, and a dealing without it is refused. So
a player stores nothing, and may restart at any point of a round. A dealer stores nothing either: after a
restart it deals afresh. It must, since the same polynomial published twice, with different players'
secrets revealed, would give away its share.

There is no periodic refresh. With shares sealed to a fixed identity it would protect nothing.

## Which protocol

Commonware has two. Golden needs one message and never reveals a share, but costs zero-knowledge proofs,
for eight keys; we did not try it. Feldman-Desmedt is cheap, but publishes the share of a player who does
not answer. With `f` liars and `f` revealed that is still one short of a quorum, and since consensus does
not use these shares, a revealed one cannot fork the log. A dealer waits 15 s before revealing.

| Founders | The ceremony's arithmetic, 8 cores | Founding file |
| --- | --- | --- |
| 4 | 41-49 ms | 29 kB |
| 7 | 105-143 ms | 73 kB |
| 16 | 620 ms | 328 kB |

Between four processes on loopback, `tollgate found` takes about 2 s.

## The ceremony takes everyone

Dealings must be agreed on, and at the founding there is no log. Commonware's bootstrap runs a throwaway
chain for that. We require all founders to sign off on the same transcript instead. One of them can then
spoil the ceremony, which at a founding is a reason to talk to them, and cannot split it.

## Found in review

An envelope's size was not limited, so one nominee could have made every honest dealing too big for a
block. And Commonware cannot take back an acknowledgement, so a player who sent good ones for some keys
and bad ones for others would have left the dealer with a dealing that we refused. Both were caught while
writing the dealer, before any test.
