# wallet 17: Prepaid credit does not come back in minutes after a stop

**Open.**

- **Found by** an outside test.
- **How it showed.** A stopped client's deposit was still out after 30 epochs. After it returned, 19 kB stayed in the purse.
- **Cause.** A stop keeps channels open, to save their fees, and only a relay can close one early. No command dials relays to ask. A refund moves only whole notes.
- **Tests.** `collecting_brings_back_what_a_stopped_client_had_prepaid` is expected to fail.
- **What is left.** No fix was tried. `collect` would have to start a client, and have it leave its relays.
