# Fuzzing

## The problem

Every decoder that faces the network had to be fuzzed. But ours are nearly all derived by Borsh, and right
behind each is a signature check. A fuzzer pointed at them would test Borsh, and stop at the door.

## What we did about it

The dangerous input is the kind that is *authentic* and absurd: anyone can make a key and sign a claim of
2^64 bytes, and one overflow in the ledger would stop every validator at the same block, and again after each
restart. So where there is a signature or a checksum, the target makes it right and lets the fuzzer choose
the rest.

- `ledger` turns the input into up to 64 signed transactions and blocks, with numbers near powers of two, on a
  ledger that already has relays, seats, scores and channels. It ends by restoring its own snapshot.
- `relay` runs a whole relay, and visits it with two connections that hold real channels.
- `from_client` and `from_relay` go on into the meters, and assert that neither end can be talked into more
  than the deposit, or into signing for more than it sent.
- `request` and `reply` assert that whatever decodes had its one encoding, since digests are over that.

The targets are ordinary functions in an ordinary crate, and libFuzzer is behind a feature. So the test suite
compiles them, and runs 200 mutations of each one's seeds, with no C++ compiler. That has already kept them
from rotting when a message gained a field.

## The runs

`crates/fuzz/run`: ten minutes each, on a core each, with overflow checks on.

| Target | Reads | Inputs | Edges reached |
| --- | --- | ---: | ---: |
| `request` | RPC requests, into signature checks and the directory | 10.6 M | 3,408 |
| `reply` | RPC replies, into their proofs | 21.3 M | 2,711 |
| `from_client` | The control stream, into the relay's meter | 15.1 M | 818 |
| `from_relay` | The control stream, into the client's meter | 9.7 M | 1,281 |
| `relay` | A live relay's every request | 21,400 | 12,903 |
| `punch` | STUN datagrams and meeting-point messages | 23.8 M | 382 |
| `ledger` | Signed transactions | 27,900 | 6,920 |
| `snapshot` | A peer's ledger snapshot | 12.7 M | 3,094 |
| `engine` | Every lane between engines; bookmarks; the founding file | 5.1 M | 1,476 |
| `letter` | Letters, batches and payloads between validators | 21.2 M | 652 |
| `epoch` | A peer's compressed epoch file | 4.7 M | 788 |
| `proxy` | SOCKS5 requests, and the TLS record follower | 25.6 M | 165 |
| `links` | Invitations, gifts and seed phrases | 3.3 M | 806 |

They found no panic, hang or failed assertion, so there are no findings to keep yet. Any that a later run makes
land in `crates/fuzz/findings/`, which the test suite replays.

That says less than it seems to. The two targets that matter most are the slow ones, because they really sign
and verify: `ledger` ran 46 inputs a second. And the bugs that mattered were not panics at all. They were in
what a well-formed message is allowed to cost, and reading found them: see [bugs-found.md](bugs-found.md).

### Again, after the formats changed

All thirteen ran for ten minutes at d9fcdb4, on a starved machine that gave most of them a quarter of the inputs above, or fewer. After the last change
of the formats, eight ran again at 10ddbdf, on a core each. Neither run found anything. One input took `relay` 15 s in the first, and 76 ms when replayed.

| Target | Inputs | Target | Inputs |
| --- | ---: | --- | ---: |
| `request` | 5.9 M | `snapshot` | 4.0 M |
| `reply` | 9.7 M | `engine` | 2.2 M |
| `relay` | 14,900 | `letter` | 11.8 M |
| `ledger` | 23,700 | `epoch` | 3.0 M |

### And again, with the password and the strained relay

All thirteen ran for ten minutes at about 8559c4d, on a busy machine, and found nothing. `relay` had 5,100 inputs, `ledger` 11,700, and the others from 0.8 to 6.1 million.
It was the first run of `epoch` from a seed that a validator accepts: the old seed had been refused at its version, so the earlier runs of that target say nothing about whole files.

After N222's fix, each of the 16 targets ran for 100 s more, with only Tollgate's own crates instrumented. That was 12.4 M inputs, about 2,000 of them for each of `ledger` and `relay`, and none failed.

### The multiplexer, the HTTP/3 opening and the TUN

These ran for 90 to 165 s each, with only their own crates instrumented, and found no fault.

| Target | Asserts | Inputs | Edges |
| --- | --- | ---: | ---: |
| `mux` | Over up to 4 lanes that come, go, lose and reorder, every byte is right and arrives | 58,000 | 3,814 |
| `mux_forged` | Made-up and altered packets cause no panic or endless sending | 239,000 | 3,940 |
| `http3` | No sealed Initial or Handshake packet panics, or passes for the site | 352,000 | 1,468 |
| `tun` | Every segment fits a packet, and no download is left without a timer | 8.6 M | 241 |

`mux` first reported a hang after 2,000 inputs: both ends had challenged the other's address, and each waited to hear before it sent again.
The model was wrong. Only a relay follows its peer, and a client's keepalive gives it another turn.

## What went wrong

The `relay` target died at once and left no report. libFuzzer supplies its own `main`, so the Rust runtime never
told the process to ignore `SIGPIPE`, and the first write to a closed socket ended it. The script now does.

The `epoch` target's seed was put together by hand, and had gone stale in two ways: it still said version 1 when the
file was at 3, and it held the draw of the epoch after its own. A fuzzer may guess the one byte, but never a draw, so the
runs above say nothing of a file that is accepted. Nothing failed, since a target that refuses
everything also finds no panic. The seed is now written by the validator's own code, and a test holds that it is accepted.

## Not fuzzed

TLS, HTTP/1.1, HTTP/2, QUIC and Commonware's repair and backfill requests are their libraries' own decoders. The
engine's messages are fuzzed as far as decoding; what a lying peer can do with well-formed ones is the business of
the seeded simulations and the lab's lying validator.
