# checks 2: two uploads outlast their application's timeout

**Open.**

- **Found by** an outside check of the promises (seed 5603), on an overloaded machine.
- **How it showed.** During and just after four short outages of the ledger, two users with credit prepaid wrote 3.4 and 4.5 MB, and then heard nothing for 20 s. The site answered both, 6 and 4 s after they had given up. So the uploads were slow, at about 1 Mbps, and not lost.
- **Cause.** Not traced. The clients' and relays' logs name no fault of a session.
- **Tests.** None.

Seed 5614 showed a third, at a load of over 200. A two-hop user's 947 kB took 22 s. Receipts rose throughout on both hops, which had over 35 MB prepaid, and the site answered 2.5 s after she had given up.
That user's slowest upload in a run was 114 kB/s on seed 5501 at ca70878e, 768 on seed 5603, and 43 to 196 on five seeds at 29e6cc01. So it varies widely, and was slow before too. What holds it back is still not traced.
