# A walk from the guides

**The question.** Can someone who wrote none of Tollgate found a network, bring in 100,000 people, and use it as one of them, from the guides alone? A model did so before it read any source. It had also read the reference pages that the guides link to.

**The set-up.** 30 network namespaces shared 3 cores of a busy machine, with no added delay: 4 validators, 4 witnesses, 5 probers, 9 relays of 50 Mbps, a mirror with a self-signed certificate, an exchange, `anvil` with 1 s blocks, a resolver, a site, and a user behind a NAT.
Her firewall dropped the validators, the site, the chain and the exchange. Chromium drove the pages. Epochs were 60 s, not the guide's 10 minutes, and the exchange's least trade was 50 MB. `sudo` was acted out as root in a folder that another uid owned.

## The steps

The first walk ended well, with the faults below. The second was a script that followed the new guides on a fresh network, after the fixes.

| Step | Through | First walk | Second |
| --- | --- | ---: | ---: |
| The founding ceremony | Command | 3.0 s | 2.1 s |
| 500 volunteers' links | Command | 0.6 s | 0.6 s |
| 100,000 invitations | Command | 13.9 s | 22.6 s |
| | Page, with `--network` | | 25.0 s |
| | JSON, through one relay | **1,024 in 60 s** | |
| Joining | Page | Not timed | 2.7 s |
| The TUN is on | `--tun`, from the client's start | 3.4 s | |
| | Page | No switch | 0.4 s |
| | JSON, three times | No switch | 0.15 to 0.19 s |
| A call of 250 datagrams | TUN | None lost | None lost |
| All her relays are blocked, until a page loads | A listed mirror, with no action of hers | 15.9 s | 16.2 s |
| Out of credit: from paying until credit arrives | Page | 14.4 s | Not timed |
| | Command | | 12.3 s |
| The volunteer sells | Page | Not timed | 14.5 s |
| | Command | 14.8 s | 14.7 s |

The script also passed on a later build, squeezed onto 2 cores that other work shared. There **the invitations took 77 s by command and 91 s by page**, coming back 21.8 s, buying 11.2 s by page, and selling 29 s.

## The TUN beside SOCKS

One client and one relay with no rate limit, in turns, three times each, before the fixes, none of which is on this path. The small transfers are medians of 15, and mostly show the machine's load.

| | SOCKS5 | TUN |
| --- | ---: | ---: |
| 1 kB, on a new connection | 1.3 to 5.5 ms | 1.7 to 6.9 ms |
| 100 kB | 1.5 to 5.3 ms | 3.0 to 6.1 ms |
| 1 MB | 5.8 to 6.9 ms | 3.6 to 8.7 ms |
| 630 MB down | 6.2 to 7.4 Gbps | 5.4 to 5.6 Gbps |
| 630 MB up | 3.6 to 5.2 Gbps | 3.9 to 4.2 Gbps |
| The client's CPU for 1 GB down | 0.78 to 0.79 s | 1.10 to 1.22 s |
| A datagram's round trip | 0.12 to 0.15 ms | 0.14 ms |
| The client's peak memory, after 300 connections at once | 112 MB | 254 MB |

The client has one thread, so 1.1 s a gigabyte bounds the TUN at 7.3 Gbps. It reaches five times the fastest relay that we plan for, so it was left alone.

## What was wrong, and is fixed

| Seen | Cause, and fix |
| --- | --- |
| With the TUN on, each of her wallet commands hung for 60 s and failed | The client ran as root, and its socket was root's. The TUN's test ran everything as root. The socket now goes to the key's owner. |
| "Failed since starting: 9 of 0" | Connections were counted inside a `debug_span!`, whose fields are not evaluated at the default level. |
| The page had no switch for the TUN, and nothing showed whether it was on | See below |
| `--bypass "a, b"`, a last comma, and `.рф` were refused | One parser takes any usual separator, and host rules take international names. |
| While blocked, the page did not mention mirrors | It does now. |
| `tollgate status` in an exchange's folder spoke of a missing client. An exchange and a mirror had the same default port. | It shows the exchange, whose page has moved. |
| "Execution reverted", for a token with no `allowance`; "no such contract", while deploying it; "No exchange is running", when one was | Each says what is happening. |
| The guides did not say to stop the client before `--tun`, or how to run a mirror. They listed mirrors before a self-signed one could know its pin. | Rewritten |

Two more came from the checks of the promises. A join during a halt said "That did not work", and its credit then arrived; the page now says that the network has not answered.
And after a declared loss, a statement called signed bytes "In flight or cancelled". They now have their own line: on a devnet that lost a renewal, it showed exactly the 24,241,156 bytes beyond the restored deposit.

Lists of labels were tried in 49 forms, and `exchange.toml` in 25. One was misread: a title above a column of labels gets a link, since it cannot be told from a label. All others were read rightly, or refused with the cause.

## The TUN's switch

| Option | Verdict |
| --- | --- |
| The page asks for root through `pkexec`, or a helper service | Not built. It needs a desktop to test, and adds a privileged program. |
| Mark every root client's sockets from its start, so that they survive the switch | Not built. Other software on the machine may route by those bits. |
| **Let the filter reset the client's own connections** | Chosen. The client takes it for a change of network, and a page loaded 0.17 s after the switch. |

The switch is not remembered, since the next start may be without root. The bypass list changes only while it is off, since replacing the routes would let traffic out for a moment.

## A buyer who loses her folder

Only someone who knows an order can refund its vault. If she lost her folder and her exchange was gone, her tokens stayed there.

| Option | Verdict |
| --- | --- |
| Derive the order from her phrase | Our first guess, and wrong. Her secrets were derived already. The order also holds the vanished exchange's terms, her amount, her address and the time. |
| A restored wallet searches the mailboxes | Not built. A mailbox ends an hour after its exchange does, and she may have no backup. |
| **Each exchange reads the others' mailboxes, as a watchtower** | Chosen. It costs one query a round, and she need do nothing. It waits an hour past the deadline, so that exchanges do not race the order's own. |

## What is left

- The watchtower's orders are in memory. Tokens are still stranded if she loses her folder, her exchange never refunds, and every other exchange restarts between the mailbox's end and the refund. A flood of letters can also push her order out.
- Invitations in bulk are slow through a relay, probably because it rate-limits ledger requests; we did not trace it. The founder's guide says to use `--network`.
- With one usable relay, 62 of 300 simultaneous connections were still waiting after 20 s, through either interface. A session has 256 streams, and the others were idle but open. With three paths, all 300 were served in 0.5 s.
- A campaign that was refused for want of relays is listed as made, with none waiting. A relay that has not heard from the ledger shows a stake of 0. Swaps are not in `wallet history`.
- A buyer with no credit must reach the chain by her own means.
