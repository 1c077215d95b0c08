# review 10: a stuck exchange raises no alert

**Fixed.**

- **Found by.** An outside review of the code.
- **How it showed.** An exchange's metrics looked normal while it could not send a claim, which loses money after 3 hours.
- **Cause.** Only its page, its status and `/health` had its problem.
- **Fix.** It exports `tollgate_exchange_healthy`, and `ExchangeHeldUp` fires after 10 minutes.
- **Tests.** `nodes_export_what_the_alerts_read_and_a_dead_validator_is_noticed_by_the_others`, which starts an exchange whose node is down.
- **Cost.** The alert also fires for a new exchange that waits for gas, or for its contract to become final.
