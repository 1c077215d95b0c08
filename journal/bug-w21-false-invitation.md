# W21: A false invitation spends a wallet's real credit

**Partly fixed.** A newcomer whose first invitation falsely claims that the network was restarted can lose real credit that she is given later.

- **How it showed.** A stranger's genesis named the real one as its predecessor, and certified the real ledger's answers again with higher totals. A restored wallet, or one whose `data/relays` was damaged, paid 196 MB for 10 MB. A folder that a false network file had moved could not go back.
- **Cause.** A genesis with predecessors only claims its identity, and an invitation was enough to make any key sign under it.
- **Fix.** `relays/membership.rs`: on an invitation's word, an existing key goes only to the genesis that its record names, or that it was made for (`wallet.genesis`), or else to one with no predecessors. Wallet commands pass the same check. A folder marks each genesis that it leaves, and may return there.
- **Tests.** `a_false_invitation_cannot_*` (two), `a_wallet_that_was_given_a_false_network_file_can_go_back_to_the_real_one`, and `a_key_that_was_made_on_a_restarted_network_*`. The first three are the first case, and now pass. Expected to fail: `a_key_that_was_made_for_a_false_invitation_takes_no_real_gift`.
- **Cost.** On a restarted network a phrase needs the network file. A network file, and the invitation for which a new key is made, are still trusted with that key's credit: nothing else can vouch for a restart.
- **Tries at breaking it.** A reviewer ran two. A phrase that was put into a folder which a false invitation had set up followed the saved genesis unchecked; that genesis now passes the same check (`a_phrase_does_not_follow_the_false_invitation_*`).
  A new key that had joined by a false invitation took a real gift, which is what is left. A gift names no network, so there is nothing to refuse it by. The best lead is to ask for the network file for every restarted network, even for a new key.
  The second fix was only read. A saved genesis with predecessors passes the same check as an invitation's, and nothing new was found.
