//! The end of an epoch's grace: scores, pay, everything that falls due, and the next roster.
//!
//! Every payout waits for this block. So what needs no claims is [done ahead](crate::ahead), and what no payout
//! needs is [put off](crate::lazy).
//!
//! The next roster is frozen only now, and no prober can probe before its draw. So no byte of a probe
//! can be saved in an earlier epoch than its report, unless the report is late.
//!
//! Only a score turns hours into cap. So if an outage has made an epoch long, and its committees have
//! failed, the extra hours go to the next. Nobody who has joined since is on that one's roster.

use std::mem::replace;
use std::sync::Arc;

use tollgate_protocol::merkle::Tree;
use tollgate_protocol::{Digest, Epoch, EpochSummary, Payout, Reports, Role, Roster, parallel};
use tollgate_scoring::are_tags_renamed;

use crate::ahead::Findings;
use crate::clock::Span;
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::{Chore, Event, Settlement};

impl BlockRun<'_> {
    pub fn settle(&mut self, mut span: Span) {
        self.take_back_the_rest(span.epoch);
        let version = self.state.upgrades.version();
        let Findings { scorer, census, mut measurements, is_patchy, scores, mut tree, shares } =
            self.ahead.take(self.params, self.state);
        let replaced =
            (replace(&mut self.state.scorer, scorer), replace(&mut self.state.census, census));
        let State {
            clock,
            earnings,
            probes,
            stakes,
            accounts,
            fees,
            refunds,
            absences,
            awaited,
            ..
        } = self.state;
        awaited.end_epoch(self.params, span.epoch);
        let ended = probes.end_epoch(self.params, span.epoch, awaited);
        if is_patchy {
            clock.carry_over(self.params, &mut span);
        }
        for (prober, refund) in refunds.repay(*fees) {
            *fees -= refund;
            accounts.credit(self.now, prober.account(), refund);
        }
        for (prober, pay) in shares.divide(fees.saturating_sub(probes.reserve(self.params))) {
            *fees -= pay;
            if !stakes.earn(Role::Prober, prober.account(), pay) {
                accounts.credit(self.now, prober.account(), pay);
            }
        }
        let length_ms = span.length_ms();
        let (mut payouts, gone) = earnings.settle(
            self.params,
            version,
            length_ms,
            &scores,
            &probes.debtors(span.epoch),
            |id| {
                stakes.bond(Role::Relay, id.account()).is_some()
                    || absences.has_lapsed(self.params, id)
            },
        );
        self.unbond_vanished(&scores, &payouts);
        // A validator's unbonding delay starts only when its vote is no longer needed.
        let returns = self.unbonding_ends();
        for validator in self.state.validators.needed() {
            self.state.stakes.postpone(Role::Validator, validator.account(), returns);
        }
        let guarantees = self.guarantees();
        let collateral = self.release_collateral();
        let now = self.now;
        let relays = payouts.len();
        let State { stakes, accounts, fees, burned, .. } = self.state;
        let pay = || accounts.credit_all(now, &payouts, |row| (row.relay.account(), row.amount));
        let hash = || Tree::new_parallel(&payouts);
        let count = || {
            for row in &payouts {
                *fees += row.fee;
                *burned += row.burned_bytes.price();
            }
            (stakes.release(span.epoch.next()), stakes.roster(now.epoch))
        };
        let ((mut payout_tree, (released, roster)), ()) =
            parallel::join(relays, || parallel::join(relays, hash, count), pay);
        for (account, stake) in released {
            accounts.credit(now, account, stake);
        }
        self.forget(span.epoch);
        self.state.board.expire(span.end);
        let debtors = self.collect_debts(&mut payouts, &guarantees);
        self.take_collateral(span.epoch, collateral, &payouts);
        payout_tree.replace(&payouts, debtors);

        let list = || {
            let listed = self.list_open_probe_channels(span.epoch, &mut measurements);
            tree.replace(&measurements, listed);
        };
        // Most of a copy's time is its pages' faults, which several threads can take.
        let copy = || Arc::new(parallel::map(&payouts, Payout::clone));
        let (rows, ()) = parallel::join(relays, copy, list);
        let measurement_tree = tree;
        let summary = EpochSummary {
            epoch: span.epoch,
            start_ms: span.start,
            end_ms: span.end,
            previous: self.state.roots.last().copied().unwrap_or(Digest::ZERO),
            payouts: payout_tree.root(),
            probes: measurement_tree.root(),
            supply: self.state.supply(),
            version,
        };
        let State { roots, totals, scorer, .. } = self.state;
        roots.push(summary.root());
        let add_totals = totals.add(self.params, &summary, rows.clone(), gone);
        let earned = (0..rows.len()).map(move |place| {
            let Payout { relay, paid_bytes, signed_bytes, probe_bytes, .. } = rows[place];
            (relay, paid_bytes, signed_bytes.saturating_sub(probe_bytes))
        });
        scorer.earned(earned, length_ms);
        // Even freeing the last epoch's tables takes longer than paying.
        self.ahead.chores = vec![add_totals, Chore::new(|| drop((replaced, ended)))];
        let settled = Settlement { summary, payouts, measurements, payout_tree, measurement_tree };
        self.events.push(Event::Settled(Box::new(settled)));
        self.state.governance.end_epoch(&self.state.validators);
        self.freeze(roster);
    }

    pub fn freeze(&mut self, mut roster: Roster) {
        if self.state.clock.running().is_long(self.params) {
            roster.relays.retain(|relay| self.state.scorer.was_listed(relay.id));
        }
        let policy = &self.state.governance.in_force().policy;
        roster.probers.retain(|prober| policy.admits_prober(prober.id));
        self.state.probes.bar(&mut roster);
        let version = self.state.upgrades.version();
        let is_recent = |restarted| are_tags_renamed(restarted, &roster);
        if self.state.channels.restarted().is_some_and(is_recent) {
            self.state.scorer.rename_prefixes(&roster);
        }
        self.events.push(Event::Frozen(self.state.scorer.freeze(self.params, version, roster)));
    }

    /// Forgets some of what has fallen due. At Driftway that is two million records an epoch, which
    /// would hold up its payouts for a second, so each of the blocks that follow takes a share.
    pub fn forget(&mut self, settled: Epoch) {
        const AT_ONCE: usize = 8192;
        self.expire_locks(settled, AT_ONCE);
        let version = self.state.upgrades.version();
        for _ in 0..AT_ONCE {
            let State { channels, earnings, probes, awaited, .. } = self.state;
            let is_awaited = |relay, expires| {
                let opened = self.params.opening(expires);
                opened.plus(Reports::LATE_EPOCHS) <= settled
                    && probes.is_awaited(self.params, awaited, relay, opened)
            };
            let last_call = |relay, expires| probes.last_call(relay, self.params.opening(expires));
            let Some(change) = channels.expire(earnings, version, settled, last_call, is_awaited)
            else {
                break;
            };
            self.refund(change);
        }
        self.expire_gifts(settled, AT_ONCE);
        self.state.burned += self.state.accounts.expire(settled, AT_ONCE);
        self.state.purses.expire(settled, AT_ONCE);
    }
}
