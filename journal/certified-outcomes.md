# How anyone outside the validators learns what the ledger did

## The problem

A relay must hold a quorum's word that its receipts are saved. A client must show a relay that its
channel exists, when neither can reach a validator. A wallet must read its balance through a relay that
may lie. All three need a short proof under one public key, at 50,000 receipts a second.

## Options

| | Cost | Verdict |
| --- | --- | --- |
| A Merkle tree over the whole state, with its root in every block | 6-9 µs an update in QMDB, measured before we began: as much again as checking the receipt's signature. Proofs of old states need old trees. | Not chosen; built later for comparison |
| The engine's own finalization certificate | Free, but it certifies a block's input, not its result. A reader would need the block, and would learn nothing about refusals. | No |
| A second threshold signature over each block's *outcomes* | One leaf hash for each transaction, however many receipts it holds, and one signing round a block. | Chosen |

Each transaction yields one outcome. Validators sign a checkpoint over a block's outcomes once the
block is final and on their disks, and a proof is an outcome, a path and that signature.

Two rules make this enough without a state tree. Every transaction is safe to repeat and is answered
again, so a lost proof is never lost for good. And a read is a transaction too, with a random nonce, so
its answer is certified and is provably newer than the question.

## What it costs

- A read takes a trip through consensus and a little of the log. Reads are therefore rate-limited,
  and nodes make few: on starting, and on recovering.
- With no quorum there are no certified reads. Nothing that promise 5 covers needs one.
- Absence from an epoch's table cannot be proved with one path. A relay that is told "you have no row"
  asks the other validators, and takes the whole table if it holds an acknowledgement for that epoch. It
  used to insist on a row instead, and review found that it could wait for ever: a receipt that is sent
  again after a crash is acknowledged again, in an epoch in which the relay may be owed nothing.

## A channel is named by its key

The first sketch hashed a channel's terms into its id, as most payment channels do. Then a receipt
cannot be checked until the channel's key has been looked up, which ties the most expensive step to the
state. Naming the channel by its one-time key lets signatures be checked on any thread before the block
is even ordered, and saves 32 bytes a channel.

The danger is a key used twice, since old receipts would be good on the new channel. So the key is that
of the first note that funded the channel, and a note is spent once.

## Notes expire; keys do not rotate

The set of spent notes must not grow for ever. The usual answer is to rotate the mint's keys, but the
keys that clients hold have to stay the same. Instead the blinded message names a generation, which the
mint never sees and the ledger enforces when the note is spent.

One mint key for all sizes would have saved six key ceremonies. Deriving a key for each size as
`x + size·y` fails: two signatures on one blinded point, at two sizes, give `H(m)^x` and `H(m)^y`, and so
every size. A single small note size fails on cost: a 1 GB channel in 1 MB notes is a thousand hashes to
the curve. Hence seven keys, for sizes a factor of four apart.
