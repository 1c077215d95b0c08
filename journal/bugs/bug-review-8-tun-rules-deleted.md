# review 8: Other programs delete the TUN's rules

**Fixed.**

- **Found by** reading.
- **How it showed.** With the policy rules deleted, as systemd-networkd does, the machine was offline. `nft flush ruleset` removed the filter unnoticed.
- **Cause.** They were set once.
- **Fix.** They have `protocol kernel`, which networkd spares, and a thread checks them each second.
- **Tests.** `the_tuns_rules_come_back_when_they_are_deleted`.
- **Cost.** Three short processes a second. After a flush, a socket that names its own address can leave directly until the next check.
