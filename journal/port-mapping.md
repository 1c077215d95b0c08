# Keeping a home relay reachable

## The problem

Four faults were seen at e217baac, in network namespaces with Linux's NAT and a small port mapper.

| Fault | What was seen |
| --- | --- |
| UPnP took a random outside port at each start | A user whose other relays were blocked got no page in 60 s |
| Each try at the saved port mapped another | 25 open ports in a minute while no validator answered |
| A restarted router had lost the port | After 150 s the relay still said `mapped`, with `/health` 200 |
| Validators saw a dual-stack relay over IPv6 | It announced that address, and listened only on IPv4 |

The first three have one cause. Each request made its own `portmapper` client, and that library chooses the port and the time of renewal itself. Nobody owned the mapping.

## Options

- **Keep `portmapper`, with one client.** That ends the flood. But it cannot be told which outside port to ask for, and it renews only after half of a 2-hour lease. Not built.
- **Listen for the router's announcements** (RFC 6886, 3.2.1). UPnP has no such message about mappings, so polling would be needed too. Not built.
- **Use `igd-next` and `crab_nat` directly, behind one owner.** Chosen. In all three protocols a repeated request renews a mapping or makes it again, so one request every 30 s covers renewal and restarts.
  It costs the router one or two small requests each time.

`PortMapper` holds one lease at most. It tries another port only after a refusal, so a lost answer leaks nothing. A clean stop releases the port.

Asking for a named port had a side effect. The outside port now usually equals the inside one, so after a kill the relay's own old lease would pass for a port forwarded by hand, and nobody would renew it.
So mapping is tried first, unless the port was open without one last time, and an open port that no setting explains is tested again every 10 minutes.

## Dual stack

Listening on both families would make the announced IPv6 address true, but a contact has one address, and users with only IPv4 would still be shut out.
So a relay calls validators in the family that it listens in. That is IPv4, unless it has no IPv4 route or its settings name IPv6. If validators see it only in the other family, `/health` fails and names the setting.

## Not covered

A relay with an address of its own, or with `public_address`, is not tested again when a firewall closes its port. Its withheld score shows that an epoch later. PCP was not tried against a router, and no real router was tried.
