# Plain HTTP without hyper, and who gives way among UDP flows

## The problem

The HTTP proxy used hyper as a server towards the application and as a client towards the site. N85, N86, N94, N185, N203, N211 and N226 all came from hyper's buffers, or from its idea of when an exchange ends.
By the end the proxy had hyper write a head into a pipe, read it back, encoded chunks itself, and wrapped the socket so that writes read ahead. It still answered `Expect: 100-continue` itself,
so curl sent 2 MB through a paid relay to a site that had said 401. It dropped `103 Early Hints` and `Upgrade`, and sent `OPTIONS /` for `OPTIONS *`.

## Options

| Option | Result |
| --- | --- |
| More of hyper's switches | They mended untidy headers. None stops the made-up `100 Continue`, or shows a close behind unread bytes. |
| Rewrite the two heads, and use SOCKS's pipe; do not follow the answer's content | Considered first, as the least code. A site that ignores `Connection: close` would never be half-closed, and stray bytes after an early answer would hit a closed application and cut its upload. |
| The same, and follow both contents to their ends | **Built.** One small state machine serves both directions. |

A wrong guess: the first version left it to the site to close the application's connection. Two old tests hung, since their sites answer and stay open. The proxy now ends its side once request and answer are both whole.

## What it costs

- An application's connection carries one request. Sites already got a connection for each, so only a handshake on loopback is added. An application that pipelines is told `Connection: close`, and sends the rest again (RFC 9112, 9.3.2).
  Three tests of pipelined answers became two, which check that the first answer is whole and that nothing behind a request reaches its site.
- The code did not shrink: about 700 lines without tests, for 460. The estimate of 200 left out refusals, chunks and upgrades. But plain requests no longer have their own copy, deadlock timer and ending.

## How the proxies end a connection

- The HTTP proxy takes one plain request on each connection, and says `Connection: close` both ways. It rewrites only heads, of up to 256 KiB, so interim answers and upgrades are the site's own.
  Content goes on to a site that has answered early, and a half-close is passed on. Nothing behind the request reaches the site.
- After a TLS hello, the client checks the headers of the records that come back, until either end leaves TLS.
- Once its site has gone, a connection is reset if for 80 s its application has taken none of the download, and none of its upload could be passed on. While the site is there, the two may wait for each other, as over TCP.
- An idle connection from another device is probed every 15 s, so the device may be away for 2 minutes. After 150 s without an answer it ends, with its UDP flows. One with unacknowledged data ends when the system gives up, after about 15 minutes on Linux.
- A stop first waits for the uploads that the proxies have taken, since an application that has closed hears no reset. That includes bytes still in their sockets, and connections still being opened. After 0.2 s it refuses new connections and requests.
  It gives an upload up after 5 minutes, after 80 s without progress, or once its application has sent 16 MiB more. A second signal ends the wait.
  It then resets every connection, and any site that has yet to take the end of an upload. A site's half-close says nothing of how much it has received.

## UDP flows

A client has 128 flows. A program that sent one datagram to each of 150 peers took them all for 2 minutes, and every other program lost DNS.

| Who gives way | Fault |
| --- | --- |
| The idlest | A spray of over 128 flows within one round trip evicts a query before its answer comes. |
| The idlest, if idle for a second | A spray of over 128 flows a second shuts DNS out again. |
| The idlest of the association with most flows | A TUN front end opens an association for each socket, so a call with three flows would be the victim of 125 queries. |
| The greatest `idle time × flows of its association` | **Built.** Under 1,000 new flows a second, a query survives for 16 s, and a call in the spraying association is never evicted. |

The first three were reasoned about, and not run.
