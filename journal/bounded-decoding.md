# Bounding what a message decodes to

**Problem.** `codec::decode` limited its input, and its comment promised "a small multiple" in memory. That was false: a `None` of 1 byte in
`Vec<Option<LockState>>` takes 184. An outside test [killed a validator with 80 MB of requests, and every node with one reply each](bugs/bug-inputs-1-2-decoding-kills-nodes.md).
The fuzzer had never looked at memory, and its inputs were too short to matter.

## Options

| Option | Verdict |
| --- | --- |
| A greatest length on each list, by `deserialize_with` | Not built. It holds only for the lists that somebody thought of, and a new message is unsafe until then. |
| A counting allocator, which the decoder asks | Not built. The library runs in other people's programs, whose allocator is not ours, and every allocation would pay. |
| Boxing the large variants | Not built. It mends one type, and a list of `None` still grows 8 times. |
| **Borsh's own budget, `BorshDeserializeBounded`** | Chosen. A list is charged for its declared length before any item is read. A type that lacks the derive cannot be passed to `codec::decode`, so the compiler finds each one. It also says what a value holds, which is what a waiting request is charged. Its feature is marked unstable, so the version is pinned. |

The budget gives each list a greatest length without naming it: the message's budget over the item's size.

## The budget

`most_memory(length) = 256 KiB + min(16 × length, 64 MiB + 3 × length)`

| Term | Why |
| --- | --- |
| 256 KiB | An honest answer to a query can be 1,024 times `None`. |
| 16 × | A piece of measurements names each prober by a number of 4 bytes, which becomes a key of 32 beside it: 9 times. |
| 64 MiB + 3 × | The first plan was 16 times throughout. That lets a reply to `Draw`, of up to 128 MiB, take 2 GiB. With 16 MiB in place of 64, a piece for committees of 255 would not fit: by our count it needs 69 MB for 9. |

| Message | Longest | Most memory before | Now |
| --- | --: | --: | --: |
| A request | 512 KiB | 96 MB, uncharged | 8.3 MiB, charged |
| A reply through a relay or a mirror | 2 MiB | 386 MB | 32 MiB |
| A validator's reply to most requests | 4 MiB, where it was 128 | 24 GB | 64 MiB |
| Its reply with measurements, listings or probers | 48 MiB | 24 GB | 208 MiB |
| Its reply with a draw, a genesis or a witness's extension | 128 MiB | 24 GB | 448 MiB |

These follow from the formula, and were not measured.

## What it must not refuse

- **The log.** Validators of both releases must judge a batch alike. A batch is valid only if no transaction in it is oversized, and a list of 1,024 items fits in the 256 KiB. So the decoder refuses only transactions whose batch was invalid already.
- **Stored files.** A node's own files go through `decode_stored`, which has no bound.

## Not done

A peer's file of an epoch is compressed, so a few kilobytes can still stand for a frame of the greatest length. That frame now decodes within the same bound.
