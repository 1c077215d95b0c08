# One bypass list for the proxies, the PAC file and the TUN

## The problem

An outside trial found that `--bypass` was refused without `--tun`, and that the PAC file exempted only local addresses. So most users paid for domestic sites, and showed their bank a foreign exit.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Does a range cover a name? | No. | Resolving the name to find out would show every blocked site to the local resolver. Asking an exit would show it the domestic site. |
| A bypassed site is down | The application gets the error. | Falling back on an exit would break the promise that it never sees the site. |
| The matcher | `Bypass`: a set of domains, searched once for each label, and merged ranges, searched by bisection. A property test compares it with `HostRule`. | The TUN's scan allocated once for each rule, on each datagram. A country's list has tens of thousands. Neither was timed. |
| Where the proxies decide | Before they wait for a path, so an empty wallet still reaches its bank. | In `Dialer::dial`, which also carries the TUN's DNS queries. A range that covered `resolver` would have sent those in the clear. |
| Copying | The TUN's routine, moved into the client. | `copy_bidirectional` loses a site's early answer, which was a bug of the TUN's before. |
| A long list in the PAC file | Left out, since the proxies bypass it anyway. | Chromium refuses a script of over 1 MiB, and then goes direct. That limit is from memory, and was not tried. |
| A shared proxy | Another device cannot reach loopback. | With a whole country listed, anyone who owns a domain there can point it at 127.0.0.1. Such a device can still reach the host's LAN. |

## Left

- The Linux TUN adds a policy rule for each range, and its page shows the whole list in one form. Neither was tried with a country's list.
- Files are read only at the start, and no country's list is shipped.
- Direct UDP flows share the proxy's limit of 128 with paid ones.

## One run

A devnet, and a file of 20,003 rules with a byte order mark and CRLF. 24 downloads of 20 MB, 8 at once by each of SOCKS5, `CONNECT` and plain HTTP, all arrived whole, and 0 bytes were signed for. The same file by an address that was not listed cost 20,000,286. The PAC file had 450 kB, and Node.js routed 9 hosts correctly by it.
