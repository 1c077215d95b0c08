# checks 2: two uploads outlast their application's timeout

**Open.**

- **Found by** an outside check of the promises (seed 5603), on an overloaded machine.
- **How it showed.** During and just after four short outages of the ledger, two users with credit prepaid wrote 3.4 and 4.5 MB, and then heard nothing for 20 s. The site answered both, 6 and 4 s after they had given up. So the uploads were slow, at about 1 Mbps, and not lost.
- **Cause.** Not traced. The clients' and relays' logs name no fault of a session.
- **Tests.** None.
