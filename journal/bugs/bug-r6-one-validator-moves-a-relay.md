# R6: One lying validator, or an honest split, changes a relay's secret

**Fixed.**

- **How it showed.** A relay that reached only a liar took its word for a new address, and no user's contact worked any more. Validators that split 2 to 2 changed the secret 5 times in 20 registrations.
- **Cause.** The commonest answer won, however few there were, and a hash map's order broke ties.
- **Fix.** A move takes `f + 1` validators or the operator's `public_address`, and is not made while `f + 1` still see the old address.
- **Tests.** `one_lying_validator_cannot_lock_a_cut_off_relays_users_out`, and `a_relay_that_half_the_validators_see_at_another_address_keeps_one_secret`, which could pass by chance before.
- **Cost.** A relay behind NAT that reaches fewer than `f + 1` validators learns no new address.
- **Tries at breaking it.** Only read, for one liar that names the old or a new address, for an even split and for a first start. Nothing was found.
