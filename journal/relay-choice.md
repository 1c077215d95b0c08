# Choosing relays, and leaving them

This is the first design. [Several paths](paths.md) replaced its choice of relays and its rules for leaving them, and removed the example that it names.

## Scores count twice

"Pick relays by score" looked like one line. But a client chooses among the four that its pass shows,
and the directory has already drawn those by score. `cargo run --release --example relay_choice` sends
2 million users to relays of 20 Mbps to 1 Gbps. A load of 1.00 is a relay's fair share, and the last
figure is the demand that fits when the network as a whole is 80% full.

| Relays | Evenly | By the root of the score | By score |
| --- | --- | --- | --- |
| 4 | 0.34 to 17.1, 58% | 0.71 to 4.99, 85% | 1.00, 100% |
| 6 | 0.46 to 3.58, 75% | 0.77 to 1.64, 95% | 0.18 to 1.07, 100% |
| 20 | 0.87 to 1.21, 100% | 0.33 to 1.16, 100% | 0.07 to 1.41, 94% |
| 1,000 | 1.00 to 1.01, 100% | 0.31 to 1.25, 99% | 0.07 to 1.47, 92% |

Choosing by score, the obvious rule, would leave small volunteers 7% of their share. Choosing evenly is
exact on a large network and bad on a small one. It also ignores a score that falls after the pass was
bought, and trusts whoever wrote an invitation or carried a pass. We kept the root, which is never far
wrong. It has a price: the smallest relays get a third of their share and the largest a quarter too
much. An exponent that falls with the network's size would do better, and is not built.

## A second path stands by

Opening a channel takes the ledger, and the ledger is reached through relays, so the moment when a
relay is blocked is the worst one to open another. The client keeps a second path connected and funded.
It costs one opening fee and 63 MiB of credit tied up.

## Silence

A blocked relay, a frozen one and a quiet web site look alike. Pinging on a timer would be a
fingerprint and cost a phone its battery. The client pings once after each burst of use, and acts in two
steps, because the two mistakes cost differently: sending *new* connections elsewhere is free and is done
at 3 s, and ending the *open* ones waits for 7 s.

The first version built a replacement only at the second step, and kept the dead relay first among its
ways to the ledger. With real NATs and 30% of relays blocked, recovery took 15 s at the 95th percentile
against a target of 10. [Later runs](invitations.md) gave 5.7 to 16 s.

## Slowness

No fixed threshold can work, since the slow party may be the site or the user's own link. The floor
is learnt: an eighth of the best speed seen, and half of what the last relay that was left had given.

**The stampede.** At first a client left at once whenever its relay said that it was crowded. On a
network whose scores had dipped, every relay said so: 500 users made 7,543 such moves and 2,677 for
falling scores, and opened 12,000 channels. Each new channel took a burst, which spoilt the probes, which
lowered the scores further. The median score fell to 0.011 of the link. Relays now judge crowding
otherwise, and a client replaces a working path at once only the first time, then after one epoch, two
and four.

## Junk

A proxy sees only ciphertext. But TLS records have plain
headers, and dropping or adding a byte loses their thread. The proxy follows them, and bytes are paid
for only when handed on, so such junk is neither delivered nor paid for. A web site could break its own
framing to chase a visitor from relay to relay, so this replaces the path and brands nobody. A library
caller that can check its data gets `reject()`, which does. A relay that forges the headers is caught
only by the application, and is paid for what was in the socket by then.

## Too many receipts

A benchmark's first gigabyte sometimes took 7 to 10 s, and the rest 1 s each. We blamed the opening of
successors, then the relay's scheduler, then TCP. It was the 400 small requests before it. Each had made
two receipts, the relay checks 50 small ones a second after the first 400, and the download's receipts
queued behind that backlog with the credit window shut. A busy browser would have done the same. After a
run of 100, small receipts now come 40 ms apart.

## The local handshake

The proxies say yes before the relay has, and send the application's first bytes right behind the
request, which saves a round trip on every connection. If the path then fails, those bytes are sent
again by another only when that is harmless: when the relay refused, or they were a bare TLS hello.
The cost is that a dead site shows as a reset, so it can be turned off.

On loopback the client's one thread, not the relay, limited a download: about 1.0 CPU-s a gigabyte.
rustls was reading 4 kB at a time. A buffer under it gave 0.63 to 0.75 in one run and 0.91 to 1.2 in
another, on a machine under a load of 90, so the gain is not established. On a quiet machine afterwards, with the
relay's own changes too, five runs gave 0.85 to 1.50 times shadowsocks-rust's speed (median 0.99), and a
first byte 0.89 to 1.06 times as late (median 0.94). That is level, not ahead.
