# One rule for how a connection ends

## The problem

Outside tests of 30d6a837 lost data with no fault at all. A program that sent and closed lost 3 to 9 messages in 10, and a slow reader up to 160 kB of each answer. Plain TCP lost neither.

There were four endings: the proxies' pipe, the bypassed copy, the TUN's `deliver_rest` and the exit's pipe. Each had learnt some of TCP's lessons, and none all of them.

| Lesson | Pipe | Bypassed | TUN | Exit |
| --- | --- | --- | --- | --- |
| A reset waits for what came before it | No | No | Downloads, for 10 s | Downloads |
| A failed write leaves the other direction alone | Uploads | Uploads | As those | Uploads |
| A write can take the error that a read needs | Not needed | One kind | Not needed | Yes |
| A half-closed connection can be evicted | Yes | No | No | Yes |
| A silent site is given up | At the exit | 150 s | Never | 75 s |

## The choice

`transport/src/ending.rs` is a state machine over a trait with two implementations: the client's pipe, and the exit's metered one. A bypassed site is the exit's own `SiteStream` behind the client's pipe, and the TUN is one more kind of application. A flush means "acknowledged" on every socket that would otherwise be reset.

It is tested by comparison. 48 seeded conversations of writes, pauses, half-closes and resets are held directly, and then through SOCKS, `CONNECT`, a bypass and a TUN. The direct run shows that nothing more is asked than TCP gives.

## Options

These were weighed by reading, except where a number is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| One copy loop, or one state machine? | A state machine. The exit carries one metered chunk for each turn, and the client all that it can. | One loop would have put the meter's turns into the client. |
| How does an application's reset cross the tunnel? | `End` with code 2, which downloads already used, and at once a `Stop` for the download. | Holding the `Stop` until the upload is confirmed would also help behind an old exit. But every cancelled download would run on for a round trip, unpaid, and a site that answers before it reads would block for ever. A new frame would need a protocol version. |
| Who takes the answer that nobody wants? | The exit discards it, up to 256 KiB and twice the upload. | At the client it would be paid for. With no limit, an exit would download for nothing. |
| How long does a reset wait for a paused reader? | For ever, unless the reader is also blocked in a write. | 10 s, as the TUN had, or 80 s: a direct connection keeps acknowledged bytes for any time. |
| How is "acknowledged" known? | `SIOCOUTQ`, polled after 2 ms and then up to every 200 ms. | `TCP_INFO` shows nothing unacknowledged after a reset, and Android lacks it here. A lingering close blocks a thread. |
| Is the site's end held back until the upload is confirmed? | No. | It would tell an application that waits for that end. But one whose site reads only after the application has seen the end works directly, and would hang. |

An exit of 30d6a837 takes the `Stop` for a cancel of both directions, as it always did, so the upload is lost as before and the client reports it. A client of 30d6a837 never sends code 2.

## One stop

`Client::stop_for` takes a reason and a deadline, and returns a report. The deadline is a future, so that a second signal and a restart's 10 s are the same thing. A cut upload is part of the report, and no longer an error that the TUN takes for a crash.

## Reporting a cut upload

The stop's rule now runs always. An upload is in doubt if its application has closed and its end is not confirmed, or if it is large or blocked and so may hide a close. Counting everything that was unconfirmed would have raised an alarm in ordinary browsing, so three things are left out:

- A TLS hello, and a `close_notify`.
- Up to 1 KiB that follows the site's last answer, if the site itself refused it. A server that has closed meets a `GOAWAY` so.
- A short message of an application that is still open, since that hears the reset.

## Wrong guesses

- Remembering a write's error inside `TcpStream` looked simplest. A library user's own socket would have lacked it, and a cut upload would then have ended cleanly. It is in the state machine.
- The exit's confirmation was to wait for the site's acknowledgement. Then each `close_notify` to a server that had closed would have counted a large upload as cut. It still confirms when the last byte has left, and keeps the socket until that is acknowledged.
- A bypassed upload that ended with a reset was counted as cut though its site had all of it, because only a shutdown marked its end. A test of the discarding showed that.
- The simulated TCP gave `ConnectionReset` to a write after the peer's FIN, where Linux gives `BrokenPipe`. The rule depends on the difference, so the model and the TUN now do as Linux does.
