# An idle client is silent

An idle client had 8 bursts of packets, 7 kB and 235 wake-ups a minute, which keeps a phone's radio on. The targets were 1, 1 kB and 20, with the next first byte within 1 s.

| Option | Verdict |
| --- | --- |
| Keepalives every 65 s, on all sessions at once | A relay ends a session after 75 s, so this is the limit. At today's 900 bytes a burst only one session fits, a NAT that forgets it costs over 1 s, and the radio still wakes each minute. Reasoned, not built. |
| **Hang up after 45 s with no connection** | Chosen. It needs nothing of relays, so old ones do. |

The pool *rests*: it keeps its channels, and remembers each session's way. A connection wakes it. It dials the same relays by the same ways, and a site waits for its old exit for up to one timeout a hop, since logins are tied to an address.

Two runs by an outside test, each over 3 minutes on emulated links of 100 ms:

| A minute has | Before | After |
| --- | ---: | ---: |
| Bursts | 8 | 0.3 |
| Bytes | 7,000 | 52 |
| Wake-ups | 235 | 8.7, 7.7 |
| The next first byte | | 0.36 s, 0.34 s |

Hanging up removes the packets. The wake-ups also needed seven timers to stop: the swaps' folder and the remembered head (each every 2 s), the wallet's save, the two watches of the command, complaints, and purses' passes. They were not measured one by one. Tokio wakes about three times for one long timer, so the budget was six timers a minute. What remains is mostly a look at the swaps' folder each minute, since another process may begin a swap.

## Costs

- The first request after a rest takes two more round trips a hop, and new handshakes.
- A resting client learns of a relay's new address only from its survey, every 15 to 40 minutes, and complains of no block. Tests of an idle client's vigilance now keep theirs awake.
- A check for a block puts the rest off by 45 s. At first it did not, and since it takes longer than a short visit, such a user never complained: none in 6 visits.
- Reading the status wakes it, or the page would show a guess. So an app that polls the status keeps it awake.
- It wakes to renew a channel, so that it has one in a partition.

## Next

One open connection keeps every session's keepalives, and a phone nearly always has one for push messages. The sessions that carry nothing could rest beside it, at the price of a slower failover. That one session could then ping every 65 s, without UDP.
