//! The money side of probing: a relay earns nothing from a prober's channel, and must close it.
//!
//! Each place on a committee gives its prober one *allowance* at that relay: so many bytes, on so many
//! channels, all opened in that epoch. The ledger cannot see what a channel carried, so this is what
//! keeps a prober from taking back the pay for ordinary traffic: the most that it can have for nothing
//! is the probe that the relay owed it anyway.
//!
//! Disclosing a channel draws on the allowance, and refunds the opening fee. What was saved in the epoch
//! that is taking claims goes straight back to the prober. What an earlier epoch counted cannot be taken
//! out of that epoch, so it becomes a *debt*, which each settlement collects from the relay's account,
//! once the relay has been paid for those bytes. An allowance that disclosed nothing keeps for a few
//! epochs, for a prober that crashed. Such a prober may have lost its last total, so whatever is still
//! saved on that channel goes back too, out of the same allowance.
//!
//! Only a relay can close a channel early. So its row lists the disclosed channels that are still open,
//! and a relay that leaves them open is not measured, and so locks up no more of the probers' money.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::{
    Amount, ByteCount, ChannelId, ChannelState, ChannelTerms, Denomination, Draw, Epoch,
    Measurement, Params, Payout, ProbeChannel, ProberId, RelayId, Reports, Role, Roster,
};

use crate::execute::BlockRun;
use crate::ledger::State;
use crate::measurement::Scorer;
use crate::prober_pay::Shares;

state! {
    /// What probers may still disclose, and what relays owe for what they have disclosed.
    #[derive(Default)]
    pub struct Probes {
        /// For each place of this epoch's committees, end to end, once its prober has disclosed something.
        drawn: Vec<Option<Allowance>>,
        /// Of earlier epochs, under the epoch of each one's draw.
        kept: BTreeMap<(RelayId, ProberId, Epoch), Allowance>,
        debts: BTreeMap<RelayId, BTreeMap<ProberId, ByteCount>>,
        /// Disclosed while they were open, and when. Oldest first.
        open: Vec<(Epoch, RelayId, ChannelId)>,
        /// Those of them that were opened in an earlier epoch, and who disclosed them.
        late: Vec<(ProberId, ChannelId)>,
    }

    #[derive(Copy)]
    struct Allowance {
        bytes: ByteCount,
        channels: u8,
        /// What the relay says that it sent on those channels.
        delivered: ByteCount,
    }
}

impl Probes {
    /// For how many more epochs an unused allowance keeps.
    const KEPT_EPOCHS: u64 = 12;
    /// Long enough for an honest relay to sit out a partition.
    const CLOSING_EPOCHS: u64 = 6;
    /// More than a relay's probers can disclose in an epoch.
    const MAX_LISTED: usize = 256;

    /// Counts the probes that were proved, keeps the allowances that disclosed nothing, and forgets those
    /// that have run out. `rows` are in the order of the draw's roster.
    pub fn end_epoch(
        &mut self,
        params: &Params,
        epoch: Epoch,
        draw: Option<&Draw>,
        rows: &[Measurement],
    ) -> Shares {
        let drawn = std::mem::take(&mut self.drawn);
        self.kept.retain(|&(.., of), _| of.plus(Self::KEPT_EPOCHS) > epoch);
        let mut shares = Shares::default();
        let Some(draw) = draw else { return shares };
        for group in draw.groups() {
            for (&index, relay) in group.members.iter().zip(draw.members(group)) {
                let row = &rows[index as usize];
                let first = index as usize * params.committee_size as usize;
                for (place, prober) in draw.committee(group).enumerate() {
                    let used = drawn.get(first + place).copied().flatten();
                    if !relay.barred && used.is_none() {
                        let bytes = relay.allowance(params, group.orders_pull(place));
                        self.kept.insert((relay.id, prober, epoch), Allowance::of(bytes));
                    }
                    // Nobody can prove a probe of a relay that is down.
                    let Some(score) = row.capacity_bps else { continue };
                    let report = row.reports.iter().find(|report| report.prober == prober);
                    let reported = report.is_some();
                    let with_pull = group.orders_pull(place)
                        || report.is_some_and(|report| report.pull_bps.is_some());
                    let least = relay.least_probe(params, score, with_pull);
                    shares.count(
                        prober,
                        score,
                        reported && used.is_some_and(|used| used.delivered > least),
                    );
                }
            }
        }
        shares
    }

    /// The opening fees that probers may still ask back.
    pub fn reserve(&self, params: &Params) -> Amount {
        let unused = self.kept.values().filter(|kept| kept.channels == Allowance::CHANNELS);
        Amount(params.open_fee.0.saturating_mul(unused.count() as u64))
    }

    /// The relays that have something to give back.
    pub fn debtors(&self) -> BTreeSet<RelayId> {
        self.debts.keys().copied().collect()
    }

    /// Marks the relays that have left a disclosed channel open for too long.
    pub fn bar(&self, roster: &mut Roster) {
        let epoch = roster.epoch;
        let overdue =
            |(disclosed, ..): &&(Epoch, _, _)| disclosed.plus(Self::CLOSING_EPOCHS) < epoch;
        for &(_, relay, _) in self.open.iter().take_while(overdue) {
            if let Some(place) = roster.relay_place(relay) {
                roster.relays[place].barred = true;
            }
        }
    }

    /// The allowance for channels to `relay` that were opened in the epoch `opened`.
    fn allowance(
        &mut self,
        params: &Params,
        scorer: &Scorer,
        relay: RelayId,
        prober: ProberId,
        opened: Epoch,
    ) -> Option<&mut Allowance> {
        let draw = scorer.committees()?;
        let roster = draw.roster();
        if opened < roster.epoch {
            return self.kept.get_mut(&(relay, prober, opened));
        }
        let probers = params.committee_size as usize;
        let index = roster.relay_place(relay)?;
        let place = draw.place(prober, relay)?;
        let with_pull = scorer.is_puller(params, prober, relay);
        self.drawn.resize(roster.relays.len() * probers, None);
        let whole = Allowance::of(roster.relays[index].allowance(params, with_pull));
        Some(self.drawn[index * probers + place].get_or_insert(whole))
    }
}

impl Allowance {
    /// A prober that restarts makes its probe again.
    const CHANNELS: u8 = 2 * Reports::CHANNELS_PER_PROBE as u8;

    fn of(bytes: ByteCount) -> Self {
        Self { bytes, channels: Self::CHANNELS, delivered: ByteCount::ZERO }
    }
}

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
        probes.open.retain(|&(disclosed, relay, id)| {
            if disclosed == epoch {
                return true;
            }
            let open = channels.state(earnings, id).is_some_and(|channel| !channel.closed);
            if open
                && let Ok(place) = rows.binary_search_by_key(&relay, |row| row.relay)
                && rows[place].open_probe_channels.len() < Probes::MAX_LISTED
            {
                rows[place].open_probe_channels.push(id);
            }
            open
        });
    }
}
