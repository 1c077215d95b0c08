# pay 1: A prober takes back a former first hop's pay

**Fixed.**

- **Found by** an outside test.
- **How it showed.** After `first_hops` changed, the prober disclosed its old channels to that hop as probes, and the relay's account fell from 9 MB to 73 bytes.
- **Cause.** Today's settings decided what an old channel had been for.
- **Fix.** The lane that the channel was opened in decides alone.
- **Tests.** `a_former_first_hop_keeps_what_it_was_paid`.
- **Cost.** None.
- **On purpose.** By reading, a dishonest prober can do the same, up to its allowance at a relay for which it was drawn. Those are bytes that it could have taken free as a probe, and the ledger cannot tell the two apart.
