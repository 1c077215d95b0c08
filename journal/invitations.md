# Invitations, two hops, and the browser's hello

## What goes in a link

A network file has eight threshold keys and runs to kilobytes. Its hash is 32 bytes, and any relay can
supply the rest, so a link holds the hash, three contacts, a gift and a checksum: 453 characters.

A gift could have been notes, which would save a withdrawal. But notes take about 90 bytes each, expire
while the link waits in a chat, and cannot be large. So it is the secret of a one-time account, with its
amount. Knowing the amount and that the nonce is zero, a newcomer withdraws without reading first.

## From nothing to a first byte

Seconds from starting `tollgate client --invite` until curl has a page: a devnet of four validators and
six relays, a proxy that delays each way and the TCP handshake, four newcomers each, and a machine under
a load of 68. The target is 5.

| Round trip | One hop | Two hops |
| --- | --- | --- |
| none | 0.27 to 0.33 | 0.32 to 0.37 |
| 120 ms | 1.13 to 1.21 | 1.36 to 1.48 |
| 250 ms | 2.20 to 2.23 | 2.55 to 2.67 |
| 400 ms | 3.41 to 3.49 | 3.95 to 4.05 |

That is eight round trips for one hop: TCP, TLS, the genesis with the newest checkpoint, the withdrawal,
the mint, the opening, the channel's proof, and the request itself. Paths connect while the gift is taken,
and both hops' channels open at once.

Those relays were all reachable, and the link lost nothing. A relay behind NAT takes some seven round
trips to reach, and the first version reached it twice: once to greet it and once for the path. A path now takes over the greeting's connection.

That did not help where it counted. `behind-walls`, with real NATs, gave these at the 95th percentile:

| Version | First byte (5 s) | Recovery (10 s) | Run |
| --- | --- | --- | --- |
| First | 5.9 | 15 | Full size |
| With the greeting's connection reused | 8.4 | 9.8 | Full size |
| Much the same | 11.3 | 8.2 | Half size, short epochs, busy machine |
| With the two changes below | 3.4 | 16.3 | Likewise, and fewer epochs |
| And a fix to hole punching from behind NAT | 2.9 | 5.7 | Likewise |

In the third run the median was 2.6 s. We took the tail to be the newcomers whose first draw, or whose invitation's one
exit, was slow or out of reach, and who waited for each failure in turn. So a newcomer now buys its pass
at once instead of after its first path. And while there is no path at all, the lane that will stand by
races the known exits 300 ms apart, and the other still draws fairly. In the last run 4.7% of transfers
failed and were taken up again, about half of them after 30 s of silence, probably for
[a bug in the relay](scheduler.md#turns-inside-one-connection) that was fixed afterwards.

The genesis lists every first balance, so a network founded with 62,000 accounts sent each newcomer
2.7 MB, and its validators' allowance ran out. A network that large should start from a snapshot.

## A lying relay

It cannot change the genesis or forge an answer. Three things that it can do needed thought:

- Show an old checkpoint, so that the wallet buys notes of a dead generation. The withdrawal's expiry
  is taken from the same checkpoint, so it is refused instead.
- Say that the mint has no such note: see [the wallet](wallet.md).
- Answer a pass with other genuine relays. Nothing certifies which relays a pass shows. The client asks
  again later by every route, which dilutes the lie and does not remove it.

## Two hops

The second hop is the same tunnel, run inside one stream of the first. There is no onion format, and the
exit cannot tell the difference. The first hop is paid for the inner ciphertext, which a test holds to
within 2% of the exit's bytes.

The first hop is drawn from all relays, and an exit is added only if it is not one. Always taking the
cheaper single hop would have left volunteers who are not exits with no users at all. For the same reason
streams prefer the path that was *drawn* first, not the one that came up first, which is nearly always
the one without NAT or a second hop.

When a two-hop path dies, the client pings the first hop before it lays blame. It keeps separate grudges
for a relay as first hop and as second, since an exit that the censor blocks is still a good second hop.

## The hello

| Library | Against Chromium 156, to a bare address |
| --- | --- |
| rustls | No GREASE, other suites and extensions, in another order |
| btls 0.5 (commit 041683a) | Lacks the trust-anchors extension and the three ML-DSA signature schemes |
| rama-boring 0.7 (commit 08d484a) | No difference, but for what Chromium itself draws at random |

Either gap changes the JA4 hash, so the second would have been a rare fingerprint and not a common one.
The test starts the installed Chromium and compares every extension's content, so it will fail when
Chromium moves on, and that is its purpose. Building BoringSSL takes cmake and libclang, hence the feature.
A build without it can be picked out by its first packet.
