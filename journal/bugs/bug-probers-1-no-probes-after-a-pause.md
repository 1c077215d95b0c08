# probers 1: After a pause, no prober probed for five epochs

**One possible cause is removed. The run itself was never repeated.**

- **Found by** an outside test.
- **How it showed.** [Once in 52 tries](../attacking-teams.md#probers-that-stopped-after-a-pause), with no logs.
- **Cause.** Each epoch's work began by waiting for every purchase that the wallet had ordered, with no limit. One unanswered order stopped all probes.
- **Fix.** The wait is gone. It kept a probe from taking up an earlier epoch's channel, and such a probe now opens another. A prober also warns when an epoch gives no report, or is over before it was planned.
- **Still open.** The wallet has a wait of its own. After its next withdrawal it doubts its notes, and does not check them while one is in an unanswered order. So probes stop an epoch or two later, until that order is answered.
- **Tests.** Both are expected to fail: `a_purchase_that_is_not_answered_does_not_stop_the_next_epochs_probes`, since in 3 seeds of 8 the very next epoch is missed, and `a_purchase_that_is_never_answered_never_stops_a_prober`.
- **Cost.** None.
