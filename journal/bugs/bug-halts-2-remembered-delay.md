# halts 2: after a halt, one missing validator delays every payout by 8 s

**Fixed.**

- **Found by** the first halt at full size, where a validator was wiped 11 minutes after a halt of 13. Everybody's payout took 11 s.
- **The wrong guess.** We took it that the grace waited for the wiped member. In 30 simulated runs, wiped 0 to 9 s before an end and slow in four ways, it cost 0 to 0.75 s. That much is real: a member that votes, and has no ledger yet, is counted among those whose signatures a block must carry. So the quick way to settle fails, and the next takes two more blocks.
- **Cause.** A validator holds back a relay's second copy for twice its own recent delay, up to 8 s. That delay faded by 1 s a second. A batch that had waited through the halt had a delay of 13 minutes, so copies were held for 8 s for the next 13. The wiped member's relays sent only copies, and the grace waited for those.
- **The same mistake elsewhere.** The mempool relied on a peer's batch for twice the same delay. So after a halt, a liar could park a relay's claims for minutes behind a batch that he kept from the others.
- **Fix.** Both use one `RecentDelay`, which forgets a delay 12 s after it was seen.
- **Tests.** `an_earlier_halt_does_not_slow_the_claims_of_a_relay_whose_first_validator_has_gone` took 4.8 s without it, which is its short epoch's longest grace. Also `a_batch_that_is_kept_from_the_others_is_not_relied_on_for_as_long_as_an_earlier_halt`, and for the wrong guess `a_member_that_votes_while_it_waits_for_a_ledger_holds_up_no_payout_for_long`.
