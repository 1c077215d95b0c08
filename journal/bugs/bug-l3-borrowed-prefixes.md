# L3: One address is dealt users as ten prefixes, with borrowed certificates

**Fixed.**

- **How it showed.** Ten identities at one address announced other relays' certificates around a settlement, and got 40 places in 1,024 where the truth got 4.
- **Cause.** The directory weighed a score in whichever prefix was announced, and a relay kept that weight when it announced its own again.
- **Fix.** A score counts only while the relay announces the prefix whose tag it had on that epoch's roster. Otherwise it is weighed as unscored, which takes nothing from the scored relays of the borrowed prefix. A weight that rests on no score is lost on moving.
- **Tests.** `identities_in_one_prefix_gain_nothing_by_announcing_borrowed_prefixes_around_a_settlement`. It now gives the directory the roster, as validators do, and its assertion is the same.
- **Cost.** An unscored relay that changes its prefix is dealt to nobody until weights are next computed, at most an epoch later. Unscored identities that stay under borrowed certificates still share in the 1/16 that all unscored relays get.
- **Tries at breaking it.** Read only, and nothing was found. The changed test is stricter than before, since the truth must now get some places.
