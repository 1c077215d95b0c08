# Seeing blocking, and coming back from it

## The problem

A relay that was cut off from all its users for 14 minutes said "relaying", since probers and validators are outside the firewall. And a user whose relays were all blocked needed a friend.

## Who notices

These were reasoned about, and only the last was built.

| Design | For | Against |
| --- | --- | --- |
| The relay counts users by country, as Tor does | No new message | It needs a table of addresses, and probes and first hops pass for users. A quiet night looks like blocking. |
| Validators watch a scored relay's traffic fall to nothing | No new message | An exit that is blocked still carries traffic through first hops. It takes epochs. |
| Clients report failed dials to validators | Direct evidence | Each report reaches 1 of 31, so they must gossip. A dead relay looks the same. It shows validators which relays one user knows. |
| **The client complains to the relay, through another** | Arriving proves that the relay lives and that her link works. Only those with its secret can complain. | Her first hop learns of that relay. A user who never comes back never complains. |

The verdict is a request of its own, and not a field of the descriptor, since descriptors are handed to users and saved by validators.
It steers nothing. If it did, one pass would let a censor or a rival take 4 relays out of the directory.

**The threshold.** At first any count over a quarter of the clients was a verdict. An outside test then had one user's firewall mark a quiet relay as blocked,
and saw a busier one flip as its clients went from 7 to 9. Nothing was logged. It now takes 3 complaints, since one user's hourly two can overlap.
Only a complaint begins a verdict, which ends when under half of the needed number remain. The cost is that a relay with one or two users is never listed. Its operator still sees their count.
An older outside script got its relay listed by one user's firewall, which is this very fault, so it now needs more users.

## Limits of a detour

- A mirror sees its users' addresses and when they ask. It can drop requests, so a client changes mirrors every 10 s. It cannot read or forge them, and learns of no relay.
- Listed mirrors are public. A censor can block them, and notice who tries them. The client's handshake with one does not imitate a browser's.
- New relays cost a pass, so a wallet needs 1 MiB of credit that is not prepaid.
- With `--tun`, a mirror's or proxy's name is looked up and reached outside the tunnel. So is any application's connection to the same name and port at that moment.

## Mirrors

A mirror could hand out relays, as Tor's Moat does. It would then be trusted, and be the cheapest way to list them. Ours calls the function with which relays forward sealed requests, so everything that holds against a lying relay holds against it.

The list is the one thing that needs trust: a two-hop user's exit could otherwise name a mirror of its own, and wait for her address. So it takes `f + 1` validators' signatures.
Asking that many daily would be about 500 requests a second at 2 million users. She asks one, and the rest only if its list differs from hers.

A mirror that answers the first question and drops the sealed ones cannot be told from a slow ledger. So each gets a turn of 10 s, and no record is kept of who failed.

The first version took no detour while any relay was connected. One relay of the censor's, which takes requests and forwards none, would then have kept a user from every mirror.
It now goes by answers. The price is that in a halt of the ledger, a user with no prepaid path visits a mirror for nothing.

With the real programs and 12 relays, 2 of 4 users who were blocked a second time stayed offline. Two passes in a row had shown nothing new, which was taken to mean that every relay was known, and the next was 6 hours away. A client that has needed a detour now draws no such conclusion.

On the simulated network, in one run each, a user was online 29 s after her relays were blocked in use, with one mirror silent and one lying. A newcomer took 13 s, and a restarted client 11 s, by a mirror or a proxy. Of each, 10 s is the wait for relays.
