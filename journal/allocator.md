# Which allocator

## The problem

With everything on one machine, the flood cost 3.1 times bare verification, against a target of 3. A profile of one validator
put 44% of its time in signatures, and 17% in `malloc`, copies and fresh pages. By then the tree also held three ways of coaxing
glibc: a large block freed at the relay's start, `malloc_trim` every ten seconds, and a limit on its heaps. Each had cured one
symptom, and two needed `unsafe`.

## What we tried

One binary, with each allocator preloaded in turn. Four validators and the load shared 8 EPYC cores, so only the comparison means anything.

    LD_PRELOAD=libjemalloc.so.2 tollgate-lab flood --channels 2000000 --relays 40000 --out flood

| | Validator µs a receipt | Saved a second | Memory, GiB |
| --- | --- | --- | --- |
| glibc, trimmed | 18.8, 16.7, 19.2 | 87,000, 98,000, 66,000 | 0.88-0.96 |
| mimalloc | 15.6, 15.3, 14.7 | 117,000, 118,000, 122,000 | 1.01-1.08 |
| **jemalloc** | 13.6, 14.6, 14.0 | 125,000, 114,000, 123,000 | 0.90-0.95 |

jemalloc is the global allocator of both programs since 636c4d0, and gives memory back from a thread of its own. The three
workarounds went in that commit.

## What it cost, and what we got wrong

- Building now needs `make`.
- A relay with 2,000 clients takes 184-192 MiB, where it took 166. An idle one took 16 MiB on one machine and 19 on another,
  most of it the program's own pages; the limit is 20.
- We had tried glibc's settings, seen no change, and concluded that allocation did not matter ([spreading.md](spreading.md)).
  That showed only that the settings did not.
- We had given the relay its workaround and never looked at the client, which faulted its buffers in for every frame, and was
  what limited a download ([relay-speed.md](relay-speed.md)).
