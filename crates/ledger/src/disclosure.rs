//! Executes probers' disclosures of their channels, by the rules in [`crate::probes`].

use std::collections::BTreeMap;

use tollgate_protocol::{
    Amount, ByteCount, ChannelId, ChannelState, ChannelTerms, Denomination, Epoch, Measurement,
    Payout, ProbeChannel, ProberId, RelayId, Role, Version,
};

use crate::channels::Channel;
use crate::execute::BlockRun;
use crate::ledger::State;
use crate::probes::{AllowanceId, Debt, OpenChannel, Probes};

impl BlockRun<'_> {
    /// Saves a channel's receipt, and takes its bytes from the relay, as far as `prober` may.
    pub fn disclose(
        &mut self,
        prober: ProberId,
        ProbeChannel { receipt, delivery, .. }: &ProbeChannel,
    ) {
        if self.state.channel(receipt.channel).is_none() {
            return;
        }
        // If the relay closed it early, what the relay did save is a probe's all the same.
        self.save(receipt, None).ok();
        let channel = self.state.channel(receipt.channel).expect("saving forgets no channel");
        // A delivery proves a probe, and so counts towards probers' shares, which close with the reports.
        let delivered = match delivery {
            Some(signed)
                if !self.state.are_reports_closed(self.params)
                    && signed.signer::<RelayId>() == channel.terms.relay
                    && signed.unverified().channel == channel.terms.id =>
            {
                signed.unverified().bytes
            }
            _ => ByteCount::ZERO,
        };
        let ChannelTerms { id, relay, expires, .. } = channel.terms;
        let epoch = self.state.clock.claiming();
        let own = AllowanceId { epoch: self.params.opening(expires).min(epoch), relay, prober };
        let State { probes, channels, .. } = self.state;
        if channels.is_disclosed(id) {
            return self.take_back(epoch, id, own);
        }
        // A channel that opened too late for its probe has carried nothing. That probe's allowance
        // covers its fee, but no bytes.
        let is_unused = channel.saved == ByteCount::ZERO;
        let charged = if probes.has_room(self.params, own) {
            Some(own)
        } else {
            probes.earlier(self.params, own).filter(|_| is_unused)
        };
        let Some(charged) = charged else { return };
        probes.add_channel(self.params, charged, delivered);
        if !channel.closed {
            probes.open.push(OpenChannel { id, disclosed: epoch, allowance: own });
        }
        let counted = channels.disclose(epoch, id);
        self.refund_fee(prober, &channel);
        self.take_back(epoch, id, own);
        self.add_debt(epoch, own, counted);
    }

    /// Takes back what has been saved in this epoch on channels since they were disclosed.
    pub fn take_back_the_rest(&mut self, epoch: Epoch) {
        let State { probes, channels, .. } = &*self.state;
        let has_risen = channels.test_probes(&probes.open, |channel| channel.has_risen(epoch));
        let risen = probes.open.iter().zip(has_risen).filter(|(_, has_risen)| *has_risen);
        for OpenChannel { id, allowance, .. } in Vec::from_iter(risen.map(|(open, _)| *open)) {
            self.take_back(epoch, id, allowance);
        }
    }

    /// Stops following the disclosed channels that are closed, and have nothing left to take back.
    pub fn drop_closed_probe_channels(&mut self) {
        let State { probes, channels, clock, .. } = self.state;
        let epoch = clock.claiming();
        let are_kept = channels
            .test_probes(&probes.open, |channel| channel.has_risen(epoch) || channel.is_open());
        let mut are_kept = are_kept.into_iter();
        probes.open.retain(|_| are_kept.next() == Some(true));
    }

    fn refund_fee(&mut self, prober: ProberId, channel: &ChannelState) {
        // Change under the smallest note has gone to the fees too, if the channel is closed.
        // Until then the prober could still sign it away, and have it back twice.
        let left = (channel.terms.deposit - channel.saved).price().0;
        let odd = if channel.closed { left % Denomination::SMALLEST.value().0 } else { 0 };
        let due = self.params.open_fee.saturating_add(Amount(odd));
        let refund = self.state.refunds.take(&mut self.state.fees, prober, due);
        self.state.accounts.credit(self.now, prober.account(), refund);
    }

    /// Gives a prober what was saved on its channel in the epoch that is taking claims.
    fn take_back(&mut self, epoch: Epoch, id: ChannelId, allowance: AllowanceId) {
        let State { probes, channels, earnings, accounts, .. } = self.state;
        let bytes = channels.take_fresh(earnings, epoch, id, probes.left(self.params, allowance));
        probes.draw_bytes(self.params, allowance, bytes);
        accounts.credit(self.now, allowance.prober.account(), bytes.price());
    }

    /// Notes that a relay owes a prober what settled epochs have `counted` on its channel.
    fn add_debt(&mut self, epoch: Epoch, allowance: AllowanceId, counted: ByteCount) {
        let State { probes, earnings, .. } = self.state;
        let AllowanceId { relay, prober, .. } = allowance;
        let bytes = counted.min(probes.left(self.params, allowance));
        // The pay for older bytes may have been burned, and then the relay never had it.
        if bytes == ByteCount::ZERO || allowance.epoch.plus(self.params.hold_epochs) < epoch {
            return;
        }
        probes.draw_bytes(self.params, allowance, bytes);
        let new = Debt { bytes: ByteCount::ZERO, held: earnings.held(relay) };
        probes.debts.entry(relay).or_default().entry((epoch, prober)).or_insert(new).bytes += bytes;
    }

    /// Takes what relays owe from their accounts. It comes after pay and stake have gone into them,
    /// and before any transaction can take them out. Returns the places of the debtors' rows.
    pub fn collect_debts(
        &mut self,
        payouts: &mut [Payout],
        guarantees: &BTreeMap<RelayId, ByteCount>,
    ) -> Vec<usize> {
        let version = self.state.upgrades.version();
        let State { probes, accounts, stakes, fees, refunds, .. } = self.state;
        let now = self.now;
        let kept_ppm = u128::from(1_000_000 - self.params.fee_ppm);
        let mut places = Vec::new();
        probes.debts.retain(|&relay, debts| {
            // With no row it has left, and its debts wait with the held pay that covers them.
            let Ok(place) = payouts.binary_search_by_key(&relay, |row| row.relay) else {
                return true;
            };
            places.push(place);
            let row = &mut payouts[place];
            let mut funds = accounts.balance(relay.account()).buys();
            let mut burned = row.burned_bytes;
            let is_bonded = stakes.bond(Role::Relay, relay.account()).is_some();
            let has_left = !is_bonded && version >= Version::FOURTH;
            let mut cover = row.held_bytes;
            debts.retain(|(_, prober), debt| {
                // Held pay goes oldest first. What of it is burned or still held has earned the
                // relay nothing, and may be these bytes.
                let unpaid = debt.held.saturating_sub(row.paid_bytes);
                let forgiven = burned.min(unpaid).min(debt.bytes);
                burned -= forgiven;
                debt.bytes -= forgiven;
                debt.held = unpaid.saturating_sub(row.burned_bytes);
                if has_left {
                    // It may never return, so its debts may wait only as far as its held pay covers their sum.
                    debt.held = debt.held.min(debt.bytes).min(cover);
                    cover -= debt.held;
                }

                let bytes = debt.bytes.saturating_sub(debt.held).min(funds);
                let earned = Amount((u128::from(bytes.price().0) * kept_ppm / 1_000_000) as u64);
                accounts.debit(now, relay.account(), earned).expect("no more than it has is due");
                // The rest of their price went to the fees.
                let fee = refunds.take(fees, *prober, bytes.price() - earned);
                accounts.credit(now, prober.account(), earned + fee);
                funds -= bytes;
                row.returned_bytes += bytes;
                debt.bytes -= bytes;
                debt.bytes > ByteCount::ZERO
            });
            if let Some(mut left) = guarantees.get(&relay).copied().filter(|_| !is_bonded) {
                for (&(_, prober), debt) in debts.iter_mut() {
                    let bytes = debt.bytes.saturating_sub(debt.held).min(left);
                    debt.bytes -= bytes;
                    accounts.credit(
                        now,
                        prober.account(),
                        refunds.take(fees, prober, bytes.price()),
                    );
                    left -= bytes;
                    row.returned_bytes += bytes;
                }
            }
            if has_left {
                // Its account is empty, so the rest is given up.
                debts.values_mut().for_each(|debt| debt.bytes = debt.held);
                debts.retain(|_, debt| debt.bytes > ByteCount::ZERO);
                // If it returns, its pay releases them one after another.
                let mut ahead = ByteCount::ZERO;
                for debt in debts.values_mut() {
                    ahead += debt.bytes;
                    debt.held = ahead;
                }
            }
            (is_bonded || row.held_bytes.0 > 0) && !debts.is_empty()
        });
        places
    }

    /// Tells each relay of the channels that were disclosed before this epoch, and are still open. Returns the
    /// places of the rows that it has changed.
    pub fn list_open_probe_channels(
        &mut self,
        epoch: Epoch,
        rows: &mut [Measurement],
    ) -> Vec<usize> {
        let State { probes, channels, .. } = self.state;
        let is_earlier = |open: &OpenChannel| open.disclosed != epoch;
        let earlier = Vec::from_iter(probes.open.iter().copied().filter(is_earlier));
        let mut are_open = channels.test_probes(&earlier, Channel::is_open).into_iter();
        probes.open.retain(|open| !is_earlier(open) || are_open.next() == Some(true));
        let mut changed = Vec::new();
        for &OpenChannel { id, disclosed, allowance } in &probes.open {
            if disclosed != epoch
                && let Ok(place) = rows.binary_search_by_key(&allowance.relay, |row| row.relay)
                && rows[place].open_probe_channels.len() < Probes::MAX_LISTED
            {
                changed.extend(rows[place].open_probe_channels.is_empty().then_some(place));
                rows[place].open_probe_channels.push(id);
            }
        }
        changed
    }
}
