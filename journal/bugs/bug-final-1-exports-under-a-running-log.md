# final 1: Validators' tests fail now and then on an export, or on a founder's nonce

**Fixed.** Both faults were the tests'. No assertion, limit or workload changed.

## An export of a disk that was stopped under a running log

- **Found by** a full run of the tests, once in four.
- **How it showed.** `an_export_that_would_have_to_guess_what_a_reclaim_paid_needs_a_declared_loss` got the wrong refusal: "a batch of the final block 506 is damaged or missing".
- **Cause.** A block is final once a quorum has its batches. A validator outside that quorum stores the block first, and waits 50 ms before it fetches them. The test stopped it in between. In 300 rounds of restart, payment, stop and export, 5 were refused. Each time the block was the one after the last executed, and was known to be final before the stop. The next round's export succeeded.
- **Wrong guesses.** That the export refused a sound disk. But that disk lacks part of a final block, which the others may have confirmed to a user, so the refusal is true and so is its advice. Nor can a block be executed before its batches are durable, and pruning spares a batch for 2,048 blocks.
- **Rejected.** Exporting the state before such a block. A batch that never came cannot be told from one that was confirmed and then damaged. Writing queued batches at a stop, which does nothing for one that has not come.
- **Fix.** The tests follow the runbook: the log halts, and two survivors exchange their last blocks before they stop (`Rig::halt`). Five more tests of exports had the same race, as did the end-to-end tests that exported a validator which was killed under a running log.
- **A sibling.** `a_survivor_whose_old_log_has_gone_on_since_the_ceremony_does_not_begin_the_new_one` could kill its survivor before the old log had gone on. It now waits until every validator is healthy.
- **Cost.** Each of those tests takes 5 s longer.

## A founder's nonce

- **Found by** a full run at a load of 600.
- **How it showed.** `a_newcomer_replaces_a_founder_and_certifies` was refused with `WrongNonce { expected: 0 }`.
- **Cause.** The rig's founders have empty accounts, which are [forgotten after 7 epochs](../../docs/spec/ledger.md#accounts), nonce and all. That fell between the read of a nonce and the order's block. An order that is signed in epoch 6 and sent in epoch 7 gets this refusal every time.
- **Fix.** On that refusal alone, and only for a founder, the rig signs once more. A second reader saw that this would hide an account that was forgotten too early, so it first asserts that the last order has expired. Funding the founders was rejected, since the tests would no longer show that voting needs no credit.

## A second reading of three changed tests

- **`users_still_find_a_relay_after_a_restart_so_slow_that_it_counts_as_a_halt`** timed out in 16 of 60 runs, and was made to wait for the directory's secret. That hides no new fault. A quorum signs the secret, and a validator whose first request came before its connections asks again within 2 s. Three others can sell a pass meanwhile, so nothing can ensure that the fourth has it by then. It happens only on a disk's first start, and that disk refuses to list until the quorum is back: it is [N105](bug-n105-restart-in-a-halt.md)'s empty disk, which has its expected failure. The wait had also been put in the quick restart's test, which does not need it, and is taken out there.
- **`old_rows_are_pruned_and_are_fetched_again_while_any_peer_has_them`** is as strict. Its assertions are the same, and the third snapshot rules out a replay, so the rows can still come only from a peer.
- **`a_liar_gets_no_transaction_in_before_its_version_and_holds_up_no_other_leader`** is as strict. Its ledger is still checked to be of version 0, and the smuggled order must still fail before the switch and succeed after it.
