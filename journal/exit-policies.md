# Exits with narrow policies

## The problem

An exit configured as the volunteer's guide showed (port 443, two domains) was never scored, and users who drew one saw "Connected" with
nothing working: of 12 new users among 8 exits, 2 got none of 40 requests through. A descriptor said only `exit: bool`. No test had run the
guide's own settings. Separately, an exit with the default policy served its host's public address and its IPv6 LAN to any user, since it
knew only IANA's special ranges.

## Routing

| Option | Why not |
| --- | --- |
| Publish nothing, and leave an exit that refuses | Each refusal shows the destination to an exit that cannot serve it, and each move costs a channel. An exit that allows only HTTPS is fine for most traffic, and would lose it all. |
| Steer the standby path to the last refused destination | Two destinations that need different exits take turns replacing it. |
| **Publish the policy; add a path when no standing one allows a destination** | Chosen. It is what Tor does with exit policy summaries. |

Standing paths end at exits that allow HTTPS to any host. An exit with `allow_hosts` is then mostly a first hop, which still earns. Denied
hosts are not published: they may name the operator's other machines, and a block list can be long. The policy is capped at 2 KiB, because
every validator keeps every descriptor.

A published policy can be stale, as when the exit was reconfigured while the client was off. So a refusal makes the client read its passes
again, which is free, before it counts the refusal against the exit.

## Scoring

The prober could read the policy and pick its route. It falls back to the second-hop route on any refusal instead, which also covers what
the policy does not say: an origin that happens to be on the exit's own link.

## The operator's own network

Asking the kernel whether a destination's route has a gateway looks exact, but on PPP and WireGuard the default route has none, so everything
would count as on-link. We list the interfaces instead, and widen IPv6 to the /56, because DHCPv6 gives a /128 whatever the LAN's prefix is.
The router's public address is the one that validators see. It is kept on disk, or a relay that restarted without a quorum would not know it.

Forwarding to another *relay* on the same link is still allowed. No user's byte is passed on until the far end has proved to be a relay, and
refusing would part relays that share a hosting provider's subnet.

## Changing the rules while the relay runs

An outside trial found that rules needed a restart, that the page had no exit controls, and that earnings were on another page.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Open connections to a host that is now denied | They end. Each has a flag that its reads and writes check, and a change judges each once. The cost was not measured. | Letting them run: an owner who answers a complaint must be able to say that it has stopped. A restart cuts everyone. |
| How users learn | The relay announces a new descriptor at once. A client that is refused already reads its passes again. | A message to connected clients, which older ones would not know. |
| The preset | A list that is written into `allow_ports`. | A name in the file: a later release could then open ports that the owner never saw. |
| `--exit` alone | Still every port but 25, since scripts rely on it. The guide and the page recommend the preset. | |
| One page | The owner's page includes the charts. The page without a key stays, for monitoring. | Controls on the fixed port, where another local user could listen first and take the key. |

The preset's ports are a judgement, and no messenger was tried through it. Calls that use random ports need another exit, or fall back on TURN.
`second_hop_only` and `allow_private` still need a restart. A lane to another relay is not ended when its address is denied.
