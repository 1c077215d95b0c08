# The baseline

The tag `baseline` is commit `044e676`: the first that both does the main job from start to finish and
has the flood to measure it with. The main job itself first ran a few commits earlier, at `d4a5dd5`.
Nothing had been tuned.

All figures are from one idle machine: 32 virtual cores of an AMD EPYC without AVX-512 IFMA, so a
signature costs 23 µs there in a batch, against about 5 on a recent Xeon. Every run is shown.

## The flood

    cargo run --release -p tollgate-lab -- flood --channels 2000000 --relays 40000 --out flood

Four validators and the 40,000 submitting relays share the machine. No run broke a promise.

| Run | Receipts a second | Validator µs a receipt | Over bare verification | Memory, GiB | Longest payout wait, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 88,980 | 81.2 | 3.5x | 1.12 | 32.3 |
| 2 | 76,609 | 89.8 | 3.9x | 1.19 | 32.3 |
| 3 | 69,461 | 94.6 | 4.0x | 1.26 | 32.3 |
| 4 | 79,876 | 86.1 | 3.7x | 1.17 | 32.3 |
| 5 | 78,979 | 90.8 | 3.9x | 1.24 | 32.2 |
| 6 | 95,339 | 77.2 | 3.3x | 1.22 | 32.2 |
| Target | 200,000 | | 3x | 4 | |

The wait is a whole 30 s epoch and its grace: the backlog took 21-29 s, which outlasts the longest grace
of so short an epoch, so the last receipts were paid in the next.

## The relay against shadowsocks-rust

One gigabyte through curl on loopback, five times each in turns, with metering and receipts on. Each
figure is Tollgate's over shadowsocks-rust's (2022-blake3-aes-256-gcm).

| Run | Speed | Relay CPU | Time to first byte |
| --- | --- | --- | --- |
| 1 | 0.64x | 1.81x | 1.17x |
| 2 | 0.88x | 1.36x | 1.12x |
| 3 | 0.73x | 1.52x | 1.14x |
| 4 | 0.71x | 1.53x | 1.17x |
| 5 | 0.80x | 1.34x | 1.19x |
| 6 | 0.81x | 1.45x | 1.08x |
| Target | at least 1 | at most 1 | at most 1 |

So the baseline misses every speed target but memory. [docs/performance.md](../docs/performance.md) has
where things stand now.

## The main job

On a devnet with 30 s epochs, 24,003,000 bytes of payload went through curl. The client signed for
24,003,903, the rest being HTTP headers, and exactly that was paid. Relays holding themselves to 50 Mbps
scored at most 49.9.
