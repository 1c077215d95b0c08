# S2: With no ledger, a relay behind NAT that restarts, or any that moves, cannot be reached

**Fixed.**

- **How it showed.** With 132 MB prepaid, no page came in 90 s after a relay behind NAT or its rendezvous had restarted, or after a relay had changed its port or its address.
- **Cause.** Standing by and announcing were the last steps of registering, which waits for the log, and no rendezvous was kept on disk. A relay learnt its address only with the prefix's certificate, which takes a quorum, and a descriptor had to carry that. Its serial was the ledger's time, which stands still in a halt, so after a lost disk it was below the last.
- **Fix.** The mapped port or the rendezvous is kept in `data/ingress`, and a task that never asks the ledger opens it again. A slow registration no longer holds up the announcement.
  A relay learns its address from *sightings*, which each validator signs alone, and asks for a certificate only when it has none for that prefix. If none comes in 6 s, it announces without one.
  A validator takes such a descriptor only for a listed relay, and only from the address that it names. It has no place among a pass's 4, and is added to the passes that showed it before. A client takes it only for a relay that it has prepaid, and never goes from a public address to a private one.
  The serial follows the clock that `f + 1` validators have reached, and the last is kept in `data/serial`. Having the directory return its descriptor would have let a censor follow a relay, by replaying an old one.
- **Tests.** In the client, `without_the_ledger_a_relay_behind_nat_serves_again_after_a_restart`, `…goes_back_to_a_rendezvous_that_was_silent` and `an_uncertified_address_is_taken_only_for_a_prepaid_relay…`. In the relay, `with_no_quorum_a_relay_announces_its_new_port`, `…an_address_in_a_prefix_that_was_never_certified`, three that outrank a descriptor, and `one_liar_can_neither_hold_back_a_move…`. Also `an_uncertified_address_is_shown_where_its_relay_was_and_takes_no_place`, and `with_no_quorum_a_validator_lists_an_uncertified_address_only_if…`. No test restores a mapped port.
- **Cost.** A new request, a new form of the descriptor and of the validators' saved directory, and three small files at the relay. While the log is slow, each try at registering makes up to three more requests. A pass can show more than 4 relays.
  A move still takes `f + 1` validators, or one and `public_address`: on less, [one liar could lock the relay's users out](bug-r6-one-validator-moves-a-relay.md). As with a quorum, a user learns of it only if one of her passes shows that relay.
- **Tries at breaking it.** Run with real processes, a killed relay on a new port at first got no page, which showed the serial's part. A liar that repeats the old address with its genuine certificate would have hidden a move, so the address now comes from sightings alone.
  With real processes and two validators of four stopped, a relay that moved to a new /24 served a page after 14 s. A tester broke it by restarting a surviving validator: [N105](bug-n105-restart-in-a-halt.md).
  A tester ran moves with no quorum. Users were served in 6 to 20 s, unless a validator had restarted in the halt, which has its own entry.
