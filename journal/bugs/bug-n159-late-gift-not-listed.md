# N159: A gift that is pasted in an outage is missing from the history

**Fixed.**

- **Found by** a tester of the clients.
- **How it showed.** The gift arrived once the ledger was back, and `wallet history` never listed it.
- **Cause.** Only the page's handler recorded it, and that had given up.
- **Fix.** The wallet saves each gift's time and amount as it takes it. The history lists those, as it does channels.
- **Tests.** `a_gift_that_is_pasted_in_an_outage_is_in_the_history_once_it_arrives`.
- **Cost.** The wallet's file has a new format, and an older one is read back from the ledger. Only the client's last 64 gifts are listed, and none after its data folder is lost.
- **Tries at breaking it.** A tester's repeated pastes and a restore held. A gift that arrived just before a kill, with the client then off for over 6 epochs, was not listed.
