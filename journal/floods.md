# What a stranger who never pays can still make us do

[The toll](toll.md) kept floods out of the log, and left two holes: refusing a request cost more than sending it, and strangers could
hold the handshakes on the validators' own port. We closed those, and then went through every other listener. All figures are from one
busy machine, over loopback, where the sender's kernel also does some of the receiver's work. Most are from one run.

## The validators' own port

Commonware allows so many handshakes at once, and so many a second from an address, and gives them to whoever calls first. With silent
strangers on all four ports, restarting four validators in turn took 84 and 94 s. It now takes 9 to 16.

| Option | Verdict |
| --- | --- |
| Admit only known addresses | Validators move, sit behind NAT, join by stake, and may share an address with a stranger. |
| More handshakes, and shorter | Only raises the number of sockets that it takes. |
| A signed first message | Any stranger could make us check a signature for the price of a call. |
| A challenge | The caller waits a round trip among the strangers, and can be pushed out meanwhile. |
| **A password from the two keys, sent with the call** | Chosen. It costs a few hashes to refuse, and a validator waits for nothing. |

A password can be overheard and repeated, and no clock can be trusted to expire it: the validators' clocks may all say 1970. So time only sorts
passwords into two sets of turns for each peer, newer than its last or not. A call with a wrong password costs us 45 µs, and cost its sender 48.

Our first test only waited for the validator to rejoin, and passed without the fix, slowly. It now counts blocks. With four restarts it failed two times
in three without the password, so it makes eight.

## The public port

We first measured with a flooder built from our own client, and believed its "two to five times". One that writes the same bytes
again and again without waiting (`blurt`) cost us nine times what it spent. No refusal that HTTP carries can be cheaper than that.

| Option | Verdict |
| --- | --- |
| Count refusals, and drop a source that has too many | Pings, `Tip`, pages and `/metrics` are never refused. |
| Stop reading from a costly connection | The flooder opens another, and its first read holds thousands of requests. |
| Shun the address | Shuts out a relay's claims, for a flooder who shares its NAT or uses it as an exit. |
| Exempt connections that have brought bonded claims | The first claims must be read before that is known, and claims can be replayed. |
| **Charge the time really spent; past an allowance hang up, and sell a way in** | Chosen. It needs no list of what is costly, and no address is shut out. |

Four validators and the flooder on four cores, for 10 s, with `crates/uplink/examples/freeload.rs`. Here no read is free, so that
refusals are all there is. CPU is in seconds; the validators' is their sum, less what they take when idle.

| Flood | Before: validators | flooder | After: validators | flooder |
| --- | ---: | ---: | ---: | ---: |
| Small reads (`1 1 refuse`) | 13.5 | 14.5 | 7.4 | 15.0 |
| Large reads (`1 1024 refuse`) | 16.9 | 13.6 | 5.8 | 14.2 |
| The cheapest sender (`1 1 blurt`) | 33.6 | 3.8 | 8.5 | 12.6 |
| Paying fares, and no toll (`1 1 enter`) | | | 6.8 | 19.2 |
| The cheapest, from 500 addresses | 36.7 | 6.1 | **29.9** | 7.0 |

**What is inside the allowance still costs us more than its sender.** That is the last row: four validators allow eight cores between them,
and had four. It is also so with the default toll, which lets a flooder have 5,000 reads a second for nothing. Beside honest readers who kept the log busy,
those and the refusals cost us 6.7 s and the flooder 5.9 (8.3 and 7.4 before); `blurt` then waits for its answers, and cost us 1.5 s against 0.2.
On an idle network it looks far worse, 22 s in 15 against 0.4, because any trickle of reads makes blocks six times as frequent.
We took that at first for a sign that the turnstile did nothing.

The honest flood of two million receipts is no slower: 105,000 and 111,000 a second, against 98,000 and 102,000 before, in turns on eight cores of the same
busy machine, which is far from the target of 200,000 either way. The lab plays 40,000 relays from 200 addresses, and so lifts the allowance for each. With it set
to 200 times the default instead, and the one for all unchanged, no connection was dropped.

A fare is paid for each connection, and not topped up, since a caller that is hung up on can simply call again. But a relay that
forwards a flood would then lose its claims with every break, so after one it sends them on a connection of their own.

## The other listeners

| Suspicion | What we saw | What became of it |
| --- | --- | --- |
| Pages that are asked for and not read are charged to nobody | One address took a validator from 138 MB to 2.2 GB in 20 s | They are charged like any answer. The same flood reached 255 MB. |
| So are answers with no body, and those that say "busy" for want of room | By reading: each connection could leave 65,536 unread | Nothing tells when one has left, so it is charged until its connection closes, out of 128 MiB for all. Past its share the connection is closed. |
| Forged passes wait for the threads that check claims | A claim waited for 7,000 pairings | The directory has half of the threads, and a pairing is charged to its connection |
| A reader of old epochs who hangs up lets go of its turn, while the read goes on | So any number could be unpacked at once, at 50 MB each | The thread holds the turn. Old summaries, a pairing each, now take it too. |
| A relay shakes hands without limit | A replayed hello cost it 3.9 s, and the sender 0.8 | Guests pass a turnstile: 2.7 s against 2.1, of which 2 s is the allowance and its burst |
| One guest can use up all guests' ledger requests | The next user was refused | The ration is by line |
| Guests hold the relay's 32,768 streams while they wait for a channel | 100 requests held 100, so 128 connections would hold all | A stream is counted once there is a channel |
| Calls that lead nowhere fill a meeting point, or the relay behind it | 360 calls kept a user out, as they would a probe | The line with the most loses its oldest |
| Silent strangers fill a seat's host | Past 1,024, nobody was answered | Likewise |
| An operator's page takes any number of connections | None was ever closed | 64, and 30 s of silence |

We read, and did not flood, QUIC (one connection for each call, after a punch that needs the knock), STUN (no state) and the client's proxies (4,096 connections, on loopback).

Left as they are:

- A relay cannot ask for work and still pass for a web server, so a flooder shuts out guests at its own address. A connection with a channel is not charged for its time.
- Readers of old epochs can keep one core of a validator busy, and each other waiting, for almost nothing. Asking the mint about notes
  that were never paid for reads the disk, and is limited only by the queue and the rows that an address may have. Neither was measured.

## Four limits that had no test

Each of these fails with its limit taken out. For the last, the validator then really stopped, with "too many open files".

| [The limit](engine.md#read-again-as-an-enemy) | Its test |
| --- | --- |
| Three threads for each peer's questions | `a_peer_has_three_questions_in_hand_at_a_time_and_delays_nobody_elses`, which asks about statements and not notes |
| Waiting notes are shared out by address | `one_line_cannot_fill_the_queue_for_the_mint` |
| Long reports are dropped unread | `a_report_far_longer_than_any_honest_one_is_dropped_unread` |
| Files are kept back for the disk | `a_validator_with_both_ports_full_still_has_files_for_its_disk` |

## Two prices that stay two

`Transaction::work_us` and `lane::cost_us` look alike. The first is what one validator spends on a request, proof and mint included, and sets a
stamp's price. The second is what every validator spends on checking and executing, and decides which batches are valid. Made one,
a batch would hold a quarter as many small reads and a seventh as many withdrawn notes, and no price could change without a fork.
