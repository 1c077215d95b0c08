# W21: A false invitation spends a wallet's real credit

**Fixed.**

- **How it showed.** A stranger's genesis named the real one as its predecessor, and certified the real ledger's answers again with higher totals. A restored wallet, or one whose `data/relays` was damaged, paid 196 MB for 10 MB. So could a new key that had joined there and was given real credit later. A folder that a false network file had moved could not go back.
- **Cause.** A genesis with predecessors only claims its identity, and an invitation was enough to make a key sign under it.
- **Fix.** `relays/membership.rs`: only a network file takes a key to a genesis with predecessors, whether the key is new or not. Without one, a key goes only to the genesis that its record names, or else to one with no predecessors, under which nothing that it signs is valid elsewhere. Wallet commands pass the same check. A folder marks each genesis that it leaves, and may return there.
  Naming the genesis in gifts would not have been enough, since credit can also be sent to the key's account.
- **Tests.** In `client/tests/client/liars.rs`: `a_false_invitation_cannot_*` (two), `a_key_that_was_made_for_a_false_invitation_takes_no_real_gift`, `an_invitation_alone_takes_no_key_to_a_restarted_network`, `a_newcomer_who_reaches_only_relays_joins_a_restarted_network_with_its_file`, `a_phrase_does_not_follow_the_false_genesis_*` and `a_wallet_that_was_given_a_false_network_file_*`.
- **Cost.** Once a network has been restarted, every newcomer needs its file and the command line, for good. A network file is still trusted with its taker's credit: nothing else can vouch for a restart.
- **Tries at breaking it.** A reviewer broke two earlier fixes. A phrase followed the genesis that its folder had saved for another key. And a new key was let in, and took a real gift.
  A tester restarted a real network. New and restored keys were refused without its file. A false genesis was only read. The test that let a new key join by invitation asserted the bug, and that tester found its replacement stricter.
