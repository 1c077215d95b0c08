# Routes that fail closed

## The problem

After a `--tun` client's crash, only an nftables table kept the machine offline, and Debian's firewall begins its reload with `flush ruleset`. An outside script did both on a99c1319, and the site saw the user's IPv4 and IPv6 addresses, by TCP and UDP.

## The choice

`crates/device/src/linux/gate.rs` adds policy rules 9090 to 9099. Their tables have a default route through `tollgate0`, and an `unreachable` one behind it. The rules suppress the first, so they do nothing while the interface exists. The kernel removes that route with the interface, and the second then refuses the machine's programs and its guests. The gate is set with the filter, before the join, so a crash during a join is covered too.

The way back is now `tollgate client --go-direct`. Nothing can tell `nft delete table`, the old way, from a reload.

## Options

The counts are of packets that reached the router after a kill and a flush, in one run each. Programs sent by TCP and UDP, in both families, from plain sockets, from each address, and tied to the link, on the machine and in a container.

| Option | Result |
| --- | --- |
| The filter alone | The site sees the user. |
| The two default routes | 12 packets and 3 ARP requests for the site. A socket that is tied to a link passes over routes of other links. That includes every query to a link-local resolver. |
| Those, and rules for each link (chosen) | 0 and 0 |
| An `unreachable` rule that is always on | Not built. Reverse-path filtering would drop the relays' answers, and open connections would hang and not be reset. |
| A process that outlives the client, and holds the table | Not built. A service manager ends it with the client. |

With no route, IPv4 takes a tied socket's destination to be on its link, even after an `unreachable` rule. So that lookup must succeed: a `local` route for each link turns it back.

## What it costs

- With 8,000 bypassed ranges, in one run each: a start took 2.9 s, against 0.8 s, and the checks took 15% of a core, against 10%. Only tied sockets walk the rule for each range.
- A route cannot tell an answer from a dial. After a crash, a server stays reachable only if nothing can dial from its port. One that shares a port over 1023 does not, nor does a container's published port.

## Wrong guesses

- We chose `suppress_ifgroup` in the belief that IPv6 would suppress an unreachable default under `suppress_prefixlength 0`. Tried by hand on Linux 7.3, it does not. The group stayed, since it does not depend on that.
- One family's failure ended each repair, so with IPv6 turned off no IPv4 rule came back. Each part is now repaired by itself.
- We removed the whole gate and set it again at each change, and trusted the filter for that gap. But a kill in the gap leaves no gate, and a reload then takes the filter. The reload's test failed once on a busy machine. We take this for the cause, and did not reproduce it. Changes are now made in place. At a start, a rule that refuses everyone but the client now stands in while an earlier run's gate is replaced (routes 2): `a_kill_while_a_start_replaces_the_gate_leaves_the_machine_offline_after_a_reload`. A kill just then also cuts off the local network, until the next start. The gap remains after another program has removed a rule.

## Dials from an ended server's port, and to port 65535

Both got out after a crash and a flush. A rule's range of ports cannot end at 65535, and a route cannot tell an answer from a dial.

- A tied socket is now also known by its source port, or by a user other than root. A reverse-path check has neither.
- A server's port over 1023 is exempt only for root's sockets. So after a crash, another user's server on such a port answers only local and bypassed ranges.
- In IPv4 no port is exempt for a socket that has no address yet.

| What failed | Why |
| --- | --- |
| That last rule for IPv6, and its like for tied sockets | After a failed lookup IPv6 picks a source address and looks again. The test counted the packet. |
| A `tc` filter that drops SYNs from those ports | It would be exact, and no reload removes it. But the test kernel has neither `flower` nor the action that drops. |
| No exemption for ports over 1023 | Not built. It would lock the owner out of a remote machine whose SSH is on 2222. |

## What is left

After both a crash and a flush:

- A socket that is tied to a link can leave by one that has come up since. For IPv4, that includes a link that has gone down and up.
- Root can send from a tied socket that has no port, or in IPv6 dial port 65535 from one.
- Root can dial from the port of a server which has since ended. This and the IPv6 dial are run by a test, and the rest is reasoned.
