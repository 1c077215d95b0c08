# W20: A key whose gift got no answer blocks restoring a phrase on the page

**Fixed.**

- **How it showed.** After a join failed in an outage, a phrase got `This device already has another wallet` (K23).
- **Cause.** A new key was set aside only when its gift was known to be spent.
- **Fix.** When the page is given a phrase, a key that has never joined is set aside, once the ledger certifies that it has no balance, nonce or notes. Its file
  is kept.
- **Tests.** `a_key_whose_gift_got_no_answer_makes_way_for_a_phrase_unless_it_has_credit`.
  Run again, the page takes the phrase.
- **Cost.** None.
- **Tries at breaking it.** Read only. If a validator holds the old key's transfer of the gift and runs it just after the check, the gift goes to the key that
  was set aside. Its file is kept, but nothing says so. That was not run.
