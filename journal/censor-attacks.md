# Playing the censor

Someone who did not write [the disguise](cover.md) attacked it with no credit, on default settings. **The handshake holds, and the traffic after it does not:**
a classifier picks out 99.9% of connections from their first 30 packets, at 0.1% false positives. None of this has met a real firewall.

## The set-up

[`scripts/censor`](../scripts/censor/world.py) founds a network in namespaces, as the guides say. Nginx 1.22 is the cover site, beside the relays, and serves three Debian manuals with their
styles, scripts and pictures. Round trips to users take 20 to 100 ms, with no loss. The browser is Chromium 156.

    sudo apt-get install chromium nginx nftables python3-sklearn python3-websocket python3.11-doc debian-handbook gimp-help-en
    cargo build --release
    sudo scripts/censor/tamper.py          # what each survives of 31 changes on the way
    sudo scripts/censor/probe.py           # 54 probes, of a relay and of its site
    sudo scripts/censor/ports.py           # joining from behind a firewall
    sudo scripts/censor/record.py flows.jsonl && scripts/censor/classify.py flows.jsonl

*Before* is the program as it was found. *After* follows the attacker's own fixes, so it is not an independent figure.

## Tampering: a block that cost nothing

The worst finding needed no detection at all. Change one byte in the record header of **every** TLS hello, from version 3.1 to 3.3. TLS does not authenticate that byte, so Chromium and nginx carry on.
The proof covered it, so no client could connect. That is one stateless rule, with no false positives.

| Change on the way | Before, who got through | After |
| --- | --- | --- |
| Either hello: another record version, two records, or an empty record first | Only Chromium | Both |
| A warning alert before the server's hello | Only Chromium | Both |
| The server's `ChangeCipherSpec` dropped, doubled or repeated within its flight; the client's sent 8 times | Only Chromium | Both |
| An encrypted record, or the client's `ChangeCipherSpec`, of version 3.1 | Only Tollgate, since rustls ignores that field | Neither |
| A flipped bit in a message | Neither | Neither |

The proof and the flight's tag now cover messages and not records, and [`records.rs`](../crates/transport/src/tls/records.rs) is as lenient and as strict as the browser.
A test had asserted that no flipped bit in the flight is survived. That was the wrong rule: it must be the same bits as for a browser.

## Probes

Replays, altered, split and slow hellos, odd curves, old versions, tickets, junk, half-closes and idle timeouts all got the site's own answer. So did a `HelloRetryRequest`, which was tried only after. These did not:

| Probe | The site | The relay, before | After |
| --- | --- | --- | --- |
| Send a hello, and acknowledge nothing | Backs off | 12 copies, at most 1.6 s apart | Same as the site |
| Stop reading for 25 s | Goes on | Cuts the download | Same |
| Send bytes after the server has closed | Resets at the first | Resets at the third | Same |
| An oversized record | Alert, and a close | Alert, and a reset | Same, in both runs |
| Replay a hello after the relay's restart, and wait | Closes at 60 s | Closes at 30 s | Same, once it has measured the site |
| A UDP datagram to the same port | Port unreachable | Silence | **Unchanged** |
| Download 16 MB | Fast | Slow after 8 MB | **Unchanged** |
| Time to answer a hello, beyond the round trip | 4 to 5 ms | 1.9 ms more | **0.5 and 1.2 ms more** |

The first two named Tollgate without any knowledge of the site: a tunnel's TCP timers were set on every accepted socket. They now wait for the proof.
The UDP port answers STUN for rendezvous, and only a firewall can make a bound port look closed. The speed limit is what keeps a relay from being a free proxy to its site.

## Single rules

The share of flows in which some packet matches. Chromium's are visits to the cover site. *After* is 1,700 flows, with every fix.

| Rule | Tollgate, before | After | Chromium |
| --- | ---: | ---: | ---: |
| The user sends a record of 155 bytes (the old receipt) | 2.4% | 2.3% | 2.7 to 3.0% |
| The server sends a record of 2,156 bytes (a ledger answer) | 52% | 0.5% | 0.05% at most |
| The user sends one of 2,183 bytes (a ledger request) | 35% | 0.5% | 0% |
| The user sends one of 2,140 to 2,720 bytes | 85% | **99.5%** | 0% |
| The server sends one of 26 bytes | 100% | 0% | 1.5 to 2.7% |
| The user sends a reset, as a stopped client does | 100% | **100%** | 12% |
| A punched path has datagrams of 34, 138, 1,326, 1,389, 1,420 and 1,452 bytes | 99% for each | No size but 1,200 in more than 43% | |

So the old rule for receipts is no longer above Chromium's rate: 0.8 against 1.1 in 1,000 packets. Ledger requests were too long to count as short writes, and were not padded.
They are now, but padding only turns a constant into a range. Each visit here starts a client, which asks the ledger at once (85% and 86% of flows in the two longer recordings). The range has no false positives because these visitors have no cookies and upload nothing; we do not know its rate on the real web.
The record of 26 bytes was a faithful copy of an answer that only our measurement ever got. The datagrams' sizes were quinn's acknowledgements and MTU probes. A punched path is still UDP of no known kind.

## The classifier

Boosted trees, with five-fold cross-validation. A visit reads 1 to 4 pages; 5% then download up to 8 MB, and 2% stay idle for 30 s. Tollgate's flows include its idle spare connections.
Before: 3,239 flows of Tollgate's and 3,331 of Chromium's. After: 2,121 and 4,129, without the last two fixes (ledger answers, and the record of 26 bytes). So 0.1% is 3 or 4 flows.
With those two fixes, 1,700 flows against the same browsers' gave 0.0%, 99.7% and 100% in the three rows without times.

| It sees | Caught at 0.1% false positives, before | After | What matters most |
| --- | ---: | ---: | --- |
| The handshake's sizes | 0.0% (AUC 0.57) | 0.0% (0.57) | A relay draws its signature's length from six samples |
| The handshake's sizes and times | 69% (0.95) | 2.9% (0.74) | Before, the wait for the user's hello. After, the wait for the server's |
| The sizes of the first 30 packets | 99.8% | **99.9%** | Packets 14 to 17: a browser sends one request and waits, and a client sends two or three records |
| The records after the first 14 | 100% | **100%** | A browser's records are small (median 76 bytes against 375), and one has 26 bytes |

A client's first hello came tens of milliseconds of work after its connection, while AWS-LC seeded its generator; that is now done before connecting. The machine was heavily loaded, which
stretches such gaps, and every visit started a new client. So the times say little about a real network.

These figures flatter the censor, who met one site, one server and one browser: all HTTPS has far more kinds of false positive. They also flatter Tollgate, whose flows here lasted seconds and not hours, and whose
address, port and lack of a DNS lookup were not features.

We did not try to beat the classifier. Fixing packets 14 to 17 would move its attention to packet 18. It takes a browser's own HTTP/2 stack, as in NaiveProxy, and even that leaves the round trips of TLS inside TLS.

## Review and fuzzing

A reading of the parser and the translation found no way to panic, to forge a proof or to pass for a relay. It is not a cryptographic review. Three new fuzz targets ran for 7 minutes each and found nothing:
`client_hello` 2.3 million inputs, `relay_flight` 451,000 and `cover_site` 165,000. Two weaknesses were read in the code, and left:

- The padding scheme is protected by the bridge secret alone, and not by TLS's transcript. Someone on the path who has bought the contact can turn a user's padding off.
- The relay does not check the site's certificate when it measures it. Whoever sits between the two can choose the relay's record sizes, and X25519 in place of the post-quantum exchange.

## Port 443, and the cost

Of eight relays, the one that was allowed to took 443 by itself. Six users of six joined by invitation through a firewall that passed only TCP to 80 and 443, and had fetched 1 MB after 1.4 to 3.2 s.

All bytes over the payload, both ways, on 120 MB of HTTPS downloads: 0.66% before, and 0.70% after. On a punched path, the user's bytes went from 0.45% to 0.71% of the relay's.
Through a relay throttled to 1 Mbps they were 5.1% both before and after, mostly receipts and pings. We did not separate padding's part of that.

## A second reader

Someone who had not written those fixes read them against BoringSSL's source, and found the same weakness in four more places. Each now has a test; none was tried against Chromium itself.

| Change on the path | Who survived | Now |
| --- | --- | --- |
| Over 32 empty records in a hello, but not in a row | Only Chromium | Both, up to 32 KiB in all. Beyond that still only Chromium |
| Another type on an encrypted record | Only Tollgate | Neither |
| 5 warnings before the server's hello | Only Tollgate | Neither |
| A warning and then junk behind the client's hello | Only Tollgate | Neither |

Two readers in one day each found such differences, so expect more. Also left: a hello that comes a byte at a time is parsed again for each byte, which only the limit on a prefix's CPU time bounds.

## Every sign that we know of

- **The name does not lead to the address.** A censor who resolves the cover site's name sees that a home address is serving it, often on an odd port, and that the user looked no name up. Only an operator's own site is free of this.
- **The traffic is not a browser's.** After the handshake, sizes are padded at random and imitate nothing. A user sends a short record for every 64 KiB to 4 MiB that it receives, pings about once a second while busy, and stays for hours.
  Ledger requests are cut into short records, but 99.8% of connections have a user's record of 187 to 447 bytes, which Chromium never sent to a site with no cookies or uploads. None carries a browser's 26-byte acknowledgement of `SETTINGS`, or resumes a TLS session.
- **TLS inside TLS.** Inner handshakes are blurred by some hundreds of bytes, and their round trips still show. With two hops, only short writes are padded when a stream opens.
- **The relay is a proxy.** Its TCP options are its own system's, and the site's answers come a round trip later than TCP's acknowledgements. The site turns slow after 8 MB.
  The UDP port of the same number is silent where a web server's is closed, unless a firewall silences them all. A user's connection retransmits at least every 1.5 s. Whoever watches the relay's link sees it measure the site.
- **A replayed hello** is answered by the relay itself if it has restarted since, or has seen 100,000 others.
- **Tampering** that a browser survives, a client survives too, as far as we have tried. Other tampering ends a handshake with no alert. A client that gets a `HelloRetryRequest`, or is diverted to the real site, hangs up where a browser would go on.
- **The hellos age.** They are Chromium 156's and Firefox 153's, and need a release to change. Against a site that negotiates ALPS, Chromium's second flight is longer than ours.
- **The UDP lane is HTTP/3 only in its handshake and headers.** It never resumes a session, changes its connection id, marks packets for ECN or tries longer datagrams, and a TLS connection stays open beside it. Its acknowledgements are longer than a browser's.
  A site that sends an unproven address over 3 times what came from it sends less through its relay.
- **A busy session without UDP has several connections** to one relay, where a browser has one to a site.
- **A punched path looks like random UDP**, which a censor may block wholesale. It follows a short TLS connection to a rendezvous relay, and its first large datagrams have 1,219 to 1,251 bytes. A recorded STUN request can be replayed for an answer.
- **A relay with no cover site** names none, and refuses every browser. So do probers' hosts.
- Whoever sits between a relay and its cover site can delay a record that the site sends before the client's `Finished`, and the relay then sends it afterwards. They cannot add, hide or resize one.
- Whoever has a relay's contact can recognise every connection to it. Under an allowlist of addresses, nothing here helps.

## Cutting up ledger requests

The rule on 2,140 to 2,720 bytes is gone. **The censor is no worse off against these visitors: another rule on size catches 99.8%.**

A stream's opening frames, of up to 4,608 bytes, are now cut into records of the sizes that padded short writes have. Nothing changes for the receiver.

| Option | Why not, or why |
| --- | --- |
| More padding | It widens the range, and Chromium sent no record above 510 bytes at all. |
| A write to the socket for each record | A request would take 6 packets and not 2. Two at once would exceed TCP's initial window, and wait a round trip. |
| **Several records in one write** | Chosen. It costs 22 bytes a record, and a rule that reads fixed offsets sees only the first. |
| Only the sizes that Chromium sent | Most are under 187 bytes, so a request would be 20 records. That fits these visitors, who have no cookies and upload nothing, and not the web. Not built. |

`classify.py` now also searches for the best range of sizes, on one half of the flows, and judges it on the other. Before: 1,730 flows of Tollgate's and 1,100 of Chromium's. After: 1,130 and 720.
No rule below matched more than 1 of the Chromium flows that judged it, but so few cannot show a rate under about 0.3%.

| A packet begins with a record of | Before | After |
| --- | ---: | ---: |
| 2,140 to 2,720 bytes, from the user | 99.0% | **0%** |
| About 510 bytes or more, from the user | 100% | 79% |
| 187 to 447 bytes, from the user | 98.4% | **99.8%** |
| 435 to 510 bytes, from the server | 73% | 73% |
| The best single size (599 bytes, from the server) | 6% | 7% |

So the old rule had never been the only one. What is left matches padded receipts, pings and requests alike. We expect browsers with cookies to send such records far more often than the old range, but have not measured that.
The classifier still catches 99.9% from the first 30 packets, and 100% from the rest. TCP's payload on 120 MB of HTTPS downloads was 0.77% over their size, both before and after, in one run each.

Our first two tries each made a new signature. The last piece could be shorter than any HTTP/2 frame, and 20% of flows had a user's record under 27 bytes. And raising short draws to 64 bytes made that size common: it caught 13.5%.
