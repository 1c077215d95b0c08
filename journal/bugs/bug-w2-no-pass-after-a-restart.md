# W2: After a restart of the network, a client never buys another pass

**Fixed.**

- **How it showed.** A client whose last pass had run out stayed without relays, with credit and no error.
- **Cause.** It kept the old ledger's passes. Renewing one is turned away without a certificate, so it stayed renewable, and no other was bought.
- **Fix.** When the genesis changes, only the relays are kept: passes and their count go.
- **Tests.** `a_client_buys_a_new_pass_at_once_when_its_network_has_been_restarted`. The outside check `restart_pass.py` passes.
- **Cost.** One pass's fee after a restart.
- **Tries at breaking it.** A reviewer read the change, and found nothing. No new attack was run.
