# N43: A relay can score more than it offers users

**Open** for a relay that favours probes or keeps a fast link on call, which is still paid only what its users sign for. **Bounded** for identities in several IP prefixes on one link: each still scores the link, but [the census](../census.md) has ten dealt 1.43 times it together.

- **Found by.** The check of the promises, row 55. The documents had admitted it.
- **How it showed.** In the ledger's tests, a relay that gives users 30 Mbps scores 100, three identities on one link of 100 Mbps score 300, and a link on call scores about twice its mean.
- **Cause.** A score is a function of probers' reports and of receipts, and each cheat can make both the same as an honest relay's.
- **Fix.** The census, for several prefixes. No rule on scores can succeed against favouring probes, and those that were tried against the others failed:
  - *Favouring probes.* Three designs disguised probes, and [all lost](../covert-audits.md). Take an honest relay of 100 whose users ask for 30, which must score 100. A cheat that holds its users to 30, and serves every newcomer in full, shows the same reports and receipts.
    A prober cannot be older than its draw, so it is always a newcomer. Scoring by receipts in place of probes fails too, since a relay can sign its own for the 2% fee.
  - *One link in several prefixes.* Identities that are pulled at different times read exactly as separate links would. Only pulling them together tells, and no report says which to pull together.
    Pulling all at once takes probers with as much bandwidth as all the relays. At the target's size they have about a twentieth of that.
    So random twentieths of the prefixes were pulled together, in a model in which a tenth of the pullers lie. The scores of an honest link, and of one with 3 and with 10 identities, as multiples of that link:

    | The score is | Honest | 3 identities | 10 |
    | --- | ---: | ---: | ---: |
    | The median of five pulls, as now | 0.99 | 2.99 | 8.95 |
    | The same, with one set kept for all five | 0.99 | 2.86 | 8.04 |
    | The second lowest | 0.92 | 2.90 | 7.25 |
    | The lowest | 0.59 | 2.45 | 5.17 |

    Two identities meet in a twentieth of their pulls, and a liar lowers a tenth of anyone's. So a rule that believes one low pull costs honest relays as much as it costs the cheat.
    That does not exclude a search, which pulls a set again and halves it to find who slows whom. None was built. Its pulls would need a time that many probers share, so a ring would know it, and could have a fast link on call.
  - *A link on call.* [Scrutiny](../score-attacks.md#a-fast-link-on-call-scrutiny) took it from 4.4 times the mean link to 2.2, and two harsher rules only to 2.1 and 2.0.
    Two more were put into the scorer, and run through the same week. With the second lowest of five pulls in place of the median, the best cheat that keeps its key went from 2.09 to 1.78, and an honest relay kept 0.99.
    With the lowest it was 1.57, and an honest relay had 0.89, which fails its own test. Neither reaches 1.25, and each lets fewer liars lower a score, so neither was kept.
    No rule could close it: a relay that switches as each probe begins is a case of favouring probes.
- **Tests.** `identities_in_different_prefixes_on_one_link_are_together_dealt_only_that_link`, and with real relays and probers `identities_on_one_link_share_it_and_honest_relays_keep_their_scores`.
  The bounds on the rest: `a_relay_that_favours_probes_scores_its_link_and_no_more_whatever_is_signed_to_it` and `a_fast_link_on_call_that_keeps_its_key_scores_at_most_220_percent_of_the_mean_link`. Both miss the goal of 1.25.
  Expected to fail at that goal: `a_relay_that_favours_probes_scores_only_what_it_offers_users`, `a_fast_link_on_call_scores_within_a_quarter_of_the_mean_link` and `identities_in_different_prefixes_on_one_link_together_score_only_that_link`. They were removed or loosened in 2207c07e, and are back as they were.
- **Cost.** 1 s of each relay's link an epoch, and probers need the peak rate.
- **Tries at breaking it.** The argument of the audits' journal was read again by someone who did not make it, and holds for every rule that reads only reports and receipts. It leaves users' own votes, which were [tried](../witnesses.md), and which a ring with free clients can buy.
  A tester checked the argument. It holds for a relay that favours probes. For several prefixes it claimed too much, and now claims only what the model shows.
  A later reader agreed. For several prefixes it is shown only that no rule on today's reports can succeed. A search would be a new protocol, and has been neither tried nor ruled out.
