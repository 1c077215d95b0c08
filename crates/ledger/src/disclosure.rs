//! Executes probers' disclosures of their channels, by the rules in [`crate::probes`].

use tollgate_protocol::{
    Amount, ByteCount, ChannelState, ChannelTerms, Denomination, Epoch, Measurement, Payout,
    ProbeChannel, ProberId, RelayId, Role, parallel,
};

use crate::execute::BlockRun;
use crate::ledger::State;
use crate::probes::Probes;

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
        self.save(receipt).ok();
        let channel = self.state.channel(receipt.channel).expect("saving forgets no channel");
        let delivered = match delivery {
            Some(signed)
                if signed.signer::<RelayId>() == channel.terms.relay
                    && signed.unverified().channel == channel.terms.id =>
            {
                signed.unverified().bytes
            }
            _ => ByteCount::ZERO,
        };
        self.take_back(prober, channel, self.state.clock.claiming(), delivered);
    }

    /// Takes back what has been saved on channels since they were disclosed late.
    pub fn take_back_the_rest(&mut self, epoch: Epoch) {
        let mut late = std::mem::take(&mut self.state.probes.late);
        late.retain(|&(prober, id)| {
            let Some(channel) = self.state.channel(id) else { return false };
            if self.state.channels.has_risen(epoch, id) {
                self.take_back(prober, channel, epoch, ByteCount::ZERO);
            }
            !channel.closed
        });
        self.state.probes.late = late;
    }

    fn take_back(
        &mut self,
        prober: ProberId,
        channel: ChannelState,
        epoch: Epoch,
        delivered: ByteCount,
    ) {
        let State { scorer, probes, channels, earnings, accounts, fees, .. } = self.state;
        let ChannelTerms { id, relay, deposit, expires } = channel.terms;
        let opened = self.params.opening(expires);
        let allowance = probes.allowance(self.params, scorer, relay, prober, opened);
        let Some(allowance) = allowance.filter(|allowance| allowance.channels > 0) else { return };
        let disclosed = channels.name_as_probe(earnings, epoch, id, allowance.bytes);
        allowance.bytes -= disclosed.fresh + disclosed.counted;
        if disclosed.first {
            allowance.channels -= 1;
            allowance.delivered = allowance.delivered.saturating_add(delivered);
            // Change under the smallest note has gone to the fees too, if the channel is closed.
            // Until then the prober could still sign it away, and have it back twice.
            let change = if channel.closed { (deposit - channel.saved).price().0 } else { 0 };
            let odd = Amount(change % Denomination::SMALLEST.value().0);
            let refund = self.params.open_fee.saturating_add(odd).min(*fees);
            *fees -= refund;
            accounts.credit(self.now, prober.account(), refund);
        }
        accounts.credit(self.now, prober.account(), disclosed.fresh.price());
        if disclosed.counted > ByteCount::ZERO {
            *probes.debts.entry(relay).or_default().entry(prober).or_default() += disclosed.counted;
        }
        if disclosed.first && !channel.closed {
            probes.open.push((epoch, relay, id));
            if opened < epoch {
                probes.late.push((prober, id));
            }
        }
    }

    /// Takes what relays owe from their accounts. It comes after pay and stake have gone into them,
    /// and before any transaction can take them out.
    pub fn collect_debts(&mut self, payouts: &mut [Payout]) {
        let State { probes, accounts, stakes, .. } = self.state;
        let now = self.now;
        let kept_ppm = u128::from(1_000_000 - self.params.fee_ppm);
        probes.debts.retain(|&relay, debts| {
            let row = payouts.binary_search_by_key(&relay, |row| row.relay);
            let row = &mut payouts[row.expect("every debtor has a row")];
            // Bytes that are held or burned have earned it nothing, and may be these.
            let held = row.held_bytes;
            let mut burned = row.burned_bytes;
            let mut due = debts.values().copied().sum::<ByteCount>().saturating_sub(held + burned);
            due = due.min(accounts.balance(relay.account()).buys());
            row.returned_bytes = due;
            debts.retain(|prober, debt| {
                let bytes = due.min(*debt);
                let earned = Amount((u128::from(bytes.price().0) * kept_ppm / 1_000_000) as u64);
                accounts.debit(now, relay.account(), earned).expect("no more than it has is due");
                accounts.credit(now, prober.account(), earned);
                let forgiven = burned.min(*debt - bytes);
                due -= bytes;
                burned -= forgiven;
                *debt -= bytes + forgiven;
                *debt > ByteCount::ZERO
            });
            let may_earn = held.0 > 0 || stakes.bond(Role::Relay, relay.account()).is_some();
            may_earn && !debts.is_empty()
        });
    }

    /// Tells each relay of the channels that were disclosed before this epoch, and are still open.
    pub fn list_open_probe_channels(&mut self, epoch: Epoch, rows: &mut [Measurement]) {
        let State { probes, channels, earnings, .. } = self.state;
        let are_kept = parallel::map(&probes.open, |&(disclosed, _, id)| {
            disclosed == epoch
                || channels.state(earnings, id).is_some_and(|channel| !channel.closed)
        });
        let mut are_kept = are_kept.into_iter();
        probes.open.retain(|_| are_kept.next() == Some(true));
        for &(disclosed, relay, id) in &probes.open {
            if disclosed != epoch
                && let Ok(place) = rows.binary_search_by_key(&relay, |row| row.relay)
                && rows[place].open_probe_channels.len() < Probes::MAX_LISTED
            {
                rows[place].open_probe_channels.push(id);
            }
        }
    }
}
