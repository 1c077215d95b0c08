# N140: An invited user's client exits if it starts in an outage with lost or damaged data

**Fixed.**

- **Found by** a tester of the user's commands.
- **How it showed.** With `data` wiped or `data/wallet` garbled, and the ledger or her relays out of reach, the client served nothing, exited with 1 after 13 to 141 s, and stayed dead when the fault ended.
- **Cause.** An empty record has no credit, so the start waited for the invitation's long-spent gift as a newcomer's does, and gave up. [W11](bug-w11-start-in-an-outage.md)'s fix covered only a record with credit. And only a list of relays counted as a sign of having joined.
- **Fix.** A client is returning if it has a list of relays, or a key and an invitation that its configuration already had. It waits 5 s for the gift and leaves the rest to its wallet, and it goes on greeting its invitation's relays until one answers.
- **Tests.** `a_client_whose_record_is_damaged_or_lost_starts_without_the_ledger` and `a_user_whose_data_is_lost_waits_for_the_invitations_relays_*`.
- **Cost.** With no data and no relay in reach, it does not know its network, so its proxies answer only once a relay has. Its page asks for a newer invitation meanwhile.
- **Tries at breaking it.** Three of the tester's four cases, run again by its fixer.
  A tester's wiped and garbled folders, with little credit or offline, kept running, and were served 2 s after the block ended.
