# Covering a whole device, and a library for apps

## The problem

Whole-device use needed sing-box, root and a JSON file. Its rule for Tollgate's own connections matched two exact program names, so under a release's file name the first change of network cut the machine off.
WebRTC passed it by. An app developer had no bindings, no way to keep the client's sockets out of her VPN, and HTML forms that answered 200 to a bad link.

## Options

None of the losing options was built. They were ruled out by reading.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who ends TCP | smoltcp, with an interface for each connection | One interface for all visits every socket for each packet. Rewriting packets towards a local listener would reuse the kernel's TCP, but doubles the packets, and a host firewall that denies incoming connections breaks it. |
| DNS | Stand-in addresses | Forwarding to a public resolver costs a round trip for each name, tells one company every name, fails at exits that allow only port 443, and hides the site from the choice of exit. |
| Bypassed names | Stand-ins too, looked up when dialled | Remembering their real addresses as direct would let a censor's resolver send any address round the tunnel, by giving it for a domestic name. |
| Keeping our own sockets out | A mark, through the hook that Android needs anyway | A host route for each relay must follow every change of network. A rule by program name is the old bug. |
| Which sockets the rules take | Those with no address yet | wg-quick's rule takes all without the mark. Strict reverse-path filtering then drops the relay's answers, unless a sysctl and conntrack are changed too. |
| Leaks | A filter as well as routes | Routes cannot stop a socket that is tied to an interface: with no route, Linux assumes that the destination is on that link. |
| Incoming connections | Ports that were listening at the start | Conntrack guesses the direction of a connection that is older than it is. It could kill the login that typed the command, or let an old outgoing connection go on. |
| Cleaning up after a kill | A shell that waits on a pipe | Rules and throw routes do not vanish with the interface. |

## What the test found

`whole_device.sh` runs the real programs behind a router that counts every packet for anywhere but the exit and the bypassed sites. The count is 0, through a change of network and with the exit blocked.

- **A new gateway was taken to be behind the interface.** `ip route add default via ADDRESS` looks the gateway up with the scope of a link, and our default route had that scope. The client's own connections then went into the TUN. The route now has global scope.
- **An exit with an IPv4 `source` could reach no IPv6 site by UDP,** though it could by TCP.

smoltcp empties a socket when `TIME-WAIT` ends, which would lose the unread end of an upload to a site that had answered early. So a connection is not polled once it is in that state.

The bindings' generator was first a feature of the library's crate. That changed the features of shared dependencies, and rebuilt the whole workspace for over 10 minutes on 3 cores. It is now installed apart.

## Left

[The walk-through](walk-through.md) has its speed, and the page's switch. systemd-resolved, Android, macOS and Windows are untried or unsupported.
