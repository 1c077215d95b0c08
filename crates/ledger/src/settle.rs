//! The end of an epoch's grace: scores, pay, everything that falls due, and the next roster.
//!
//! The next roster is frozen only now, and no prober can probe before its draw. So no byte of a probe
//! can be saved in an earlier epoch than its report, unless the report is late.
//!
//! Only a score turns hours into cap. So if an outage has made an epoch long, and its committees have
//! failed, the extra hours go to the next. Nobody who has joined since is on that one's roster.

use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{Digest, Epoch, EpochSummary, Payout, Role};

use crate::clock::Span;
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::{Event, Settlement};

impl BlockRun<'_> {
    pub fn settle(&mut self, mut span: Span) {
        self.take_back_the_rest(span.epoch);
        let State {
            clock, scorer, earnings, probes, stakes, accounts, fees, burned, refunds, ..
        } = self.state;
        let draw = scorer.committees().cloned();
        let scored = scorer.settle(self.params);
        let shares = probes.end_epoch(self.params, span.epoch, &scored.measurements);
        if scored.is_patchy() {
            clock.carry_over(self.params, &mut span);
        }
        for (prober, refund) in refunds.repay(*fees) {
            *fees -= refund;
            accounts.credit(self.now, prober.account(), refund);
        }
        for (prober, pay) in shares.divide(fees.saturating_sub(probes.reserve(self.params))) {
            *fees -= pay;
            if !stakes.earn(prober.account(), pay) {
                accounts.credit(self.now, prober.account(), pay);
            }
        }
        let length_ms = span.length_ms();
        let mut payouts =
            earnings.settle(self.params, length_ms, &scored.scores, &probes.debtors(), |id| {
                stakes.bond(Role::Relay, id.account()).is_some()
            });
        for row in &payouts {
            let &Payout { relay, amount, fee, paid_bytes, burned_bytes, .. } = row;
            let carried = row.signed_bytes.saturating_sub(row.probe_bytes);
            scorer.earned(relay, paid_bytes, carried, length_ms);
            accounts.credit(self.now, relay.account(), amount);
            *fees += fee;
            *burned += burned_bytes.price();
        }
        // A validator's unbonding delay starts only when its vote is no longer needed.
        let returns = self.unbonding_ends();
        for validator in self.state.validators.needed() {
            self.state.stakes.postpone(Role::Validator, validator.account(), returns);
        }
        for (account, stake) in self.state.stakes.release(span.epoch.next()) {
            self.state.accounts.credit(self.now, account, stake);
        }
        self.forget(span.epoch);
        self.collect_debts(&mut payouts);

        let mut measurements = scored.measurements;
        self.list_open_probe_channels(span.epoch, &mut measurements);
        let roster = draw.as_ref().map(|draw| draw.roster());
        self.state.census.end_epoch(self.params, roster, &mut measurements);
        crate::census::deal(&measurements, &mut payouts);
        let payout_tree = Tree::new_parallel(&payouts);
        let measurement_tree = Tree::new_parallel(&measurements);
        let summary = EpochSummary {
            epoch: span.epoch,
            start_ms: span.start,
            end_ms: span.end,
            previous: self.state.roots.last().copied().unwrap_or(Digest::ZERO),
            payouts: payout_tree.root(),
            probes: measurement_tree.root(),
            supply: self.state.supply(),
            version: self.state.upgrades.version(),
        };
        let State { roots, totals, earnings, .. } = self.state;
        roots.push(summary.root());
        totals.add(self.params, &summary, &payouts, |relay| earnings.has(relay));
        let settled = Settlement { summary, payouts, measurements, payout_tree, measurement_tree };
        self.events.push(Event::Settled(Box::new(settled)));
        self.freeze();
    }

    pub fn freeze(&mut self) {
        let mut roster = self.state.stakes.roster(self.now.epoch);
        if self.state.clock.running().is_long(self.params) {
            roster.relays.retain(|relay| self.state.scorer.was_listed(relay.id));
        }
        self.state.probes.bar(&mut roster);
        self.events.push(Event::Frozen(self.state.scorer.freeze(self.params, roster)));
    }

    /// Forgets some of what has fallen due. At Driftway that is two million records an epoch, which
    /// would hold up its payouts for a second, so each of the blocks that follow takes a share.
    pub fn forget(&mut self, settled: Epoch) {
        const AT_ONCE: usize = 8192;
        for _ in 0..AT_ONCE {
            let State { channels, earnings, probes, .. } = self.state;
            let last_call = |relay, expires| probes.last_call(relay, self.params.opening(expires));
            let Some(change) = channels.expire(earnings, settled, last_call) else { break };
            self.refund(change);
        }
        self.state.burned += self.state.accounts.expire(settled, AT_ONCE);
        self.state.purses.expire(settled, AT_ONCE);
    }
}
