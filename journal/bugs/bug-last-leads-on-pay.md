# absences leads 1 to 3, turns lead 1: A lost ticket, a stale disclosure, an old form and a lingering socket

**Fixed.** The fourth is not a bug. Outside tests found all four by reading.

## absences lead 1: one failed fetch costs a returning prober its routine pull

- **Cause.** A routine pull is refunded only with its epoch's ticket, which needs that epoch's draw. In the last 2 epochs of the 12, a prober that failed to fetch the draw disclosed without the ticket. Since [J42](bug-j42-j43-probers-refunds.md) every older epoch took that path too, at its first try. In the test the relay kept 289 kB.
- **Fix.** Before it goes without a ticket, the prober tries 6 more times. Tries count only while the ledger answers other calls.
- **Rejected.** Waiting for the next epoch: the ledger awaits only a prober's last 4 epochs, so one that is running again soon loses the old ones, short probes and all.
- **Cost.** About 5 s before a disclosure whose draw cannot be had. That pull is still lost.
- **Tests.** `a_returning_prober_gets_its_routine_pull_back_though_a_fetch_of_the_draw_fails`, and as a guard `a_returning_prober_that_cannot_fetch_the_draw_still_gets_its_short_probe_back`. Our first version hung: with epochs of 8 s, a whole pull fits in a short probe's allowance.

## absences lead 2: a validator takes an absent prober's disclosure for a replay

- **Cause.** Admission had its own copy of the 12-epoch limit, which J42's fix missed. Such a disclosure was still logged. But it had only the one place of a stale submission, and behind any other it went to the slow queue.
- **Fix.** Beyond the old limit, admission asks the ledger, by `may_disclose`.
- **What failed.** The first form asked only that, which is stricter for a prober that was not yet on the roster. `replays_of_a_probers_old_reports_do_not_hold_up_its_late_disclosure` then failed.
- **Cost.** Old reports with a channel that the ledger will not refund can be replayed into their prober's quota for as long as their epoch is kept, and not only for 12 epochs.
- **Test.** `an_absent_probers_old_disclosure_is_new_until_it_has_run`.

## absences lead 3: an old form restores a standing order's wrong address

- **How it showed.** An owner gave a wrong address on her relay's page, and corrected it. Reloading the first answer then put the wrong one back, and said "Saved". The forms for sending earnings on and for keeping them did the same.
- **Cause.** Only "Sell now" looked at its form's id.
- **Fix.** The swaps' folder notes each form's id and order, with the time of the order that it found. The same pair is refused if another order has been given since. So a double click, a retry, and mending the address after the Back button all still work. [A wider check](bug-copies-1-and-4-old-forms.md) has since replaced this one.
- **Rejected.** Refusing every form that is older than the order: it would refuse the correction that follows the Back button.
- **Cost.** One more small file, `forms`, of the last 256.
- **Test.** `an_old_form_that_is_sent_again_does_not_undo_a_later_standing_order`.

## turns lead 1: a lingering socket to another relay prolongs a first hop's stop

Not a bug. A stop does count every socket whose shutdown is waiting. But only a site's ever waits: the shutdown of a next hop's socket, TCP or QUIC, returns at once.
We ran it on real sockets, with `drain_seconds = 1` and 9.9 kB unsent to a peer that never read. The stop took 31 s with a site, and under 1 ms with a next hop.
No test was kept, since simulated sockets never linger and this one is timed by the real clock.
