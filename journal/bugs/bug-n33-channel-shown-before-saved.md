# N33: A client lists a channel that its file does not have yet

**Fixed.**

- **How it showed.** Once, on a loaded machine, `/v1/channels` lacked a channel just after a kill that it had listed just before.
- **Cause.** By reading: a new channel was listed between the ledger's answer and the next save. No credit was at risk, since the spend is on disk and is sent again at the start.
- **Fix.** The list is given only once the file has every channel in it.
- **Tests.** `a_killed_client_keeps_its_wallet_and_moves_on_from_a_killed_relay`, unchanged. No test forces the order.
- **Cost.** The first read after a new channel waits for a sync.
- **Tries at breaking it.** By reading only. The list is taken before the save, so the file has all of it. If the save fails, as on a full disk, the list is still given.
