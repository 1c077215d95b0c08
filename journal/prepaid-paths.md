# Promise 5 for two-hop paths

Without a quorum, two-hop clients with money prepaid waited 63 to over 100 s for a path. There were three symptoms: a spare path that kept
dialling blocked exits, two paths that each took one of the only two funded relays, and a 12 s wait on an unfunded relay while a funded one
came back. The cause was one: **a relay was reserved from the moment that an attempt chose it**, through dialling and through waits for the ledger.

| Option | Result |
| --- | --- |
| Stop the spare from dialling only exits once the user is cut off | Cures the first symptom only. |
| Build one path at a time while there is none | The attempt that holds the turn may be the one that waits for the ledger. |
| Give up on the ledger sooner | On a slow ledger each attempt pays for a channel at another relay. |
| **Claim both hops at once, only with their channels in hand; and race a prepaid-only attempt** | All three cured: at most 2 s in each of the experiments, for 6 to 8 clients. |

The price is that a funded first hop no longer shakes hands with its exit while the exit's channel is being opened.
