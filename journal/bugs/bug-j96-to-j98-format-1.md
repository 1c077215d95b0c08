# J96 to J98: what the upgrade from format 1 leaves

**Partly fixed.** All were found by reading the journal.

## J96: with two epochs in a row lost, a copy of the older is refused for good

Fixed. The ledger's root for it is zero. We thought that only a transaction could mend that, since each era commits to the roots. But the newer epoch's summary names it, and the ledger does have that one's root. So validators and `verify` now follow the summaries back. No era vouches for such an epoch, so a request for one relay's row of it is still answered `Pruned`: its asker could not check the answer, and would try for ever.

Tests: `two_epochs_in_a_row_that_an_upgrade_found_lost_are_taken_when_they_turn_up`, `two_epochs_that_the_upgrade_went_without_are_shown_and_verified_once_they_are_found`. The second first failed under load: it started no relay or prober, so the validators rightly spent 60 of its 90 s waiting for them.

## J97: traffic stops while all nodes upgrade, and old epochs' JSON gains fields

Open. We had called a fix impossible, and a second reader showed that it is not: this release could speak both protocols, and could leave `era`, `dealt_bps` and `census` out of old epochs. Neither is built. The first means keeping the whole earlier payment protocol. The second would change those answers once more for every network that c20f3a7e has upgraded. No certified value changes.

Expected to fail: `the_upgrade_adds_no_field_to_a_settled_epochs_answers`.

## J98: with pruned rows, a relay's statement counts too little

Partly fixed. The relay's own sums and the ledger's overlap, and without the shared rows it took all of the ledger's for shared. That dropped every epoch that had settled since it last ran. It now waits until it has read those later rows, which give the overlap too.

Test: `without_the_shared_rows_the_ledgers_totals_wait_for_the_later_rows_and_nothing_is_left_out`.

A relay also read at most 144 epochs back, so one that first started over a day after the upgrade left out the epochs that it skipped. It now never skips the row that its sums need next. Any other relay's sums jump ahead with the ledger's totals, so it reads a few more rows at most. Test: `sums_from_format_1_lose_no_epoch_though_the_relay_first_starts_over_a_day_later`.

If the validators have pruned the later rows too, nothing tells the overlap, and the statement is a lower bound, though the pay is right. Expected to fail: `nothing_is_left_out_when_the_shared_rows_are_gone_and_the_ledger_has_gone_on`. The month's count in zones with half hours was not looked at.
