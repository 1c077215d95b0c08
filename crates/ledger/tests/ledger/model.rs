//! What the ledger should have done, worked out the slow and obvious way from what it was sent.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_ledger::{Ledger, Settlement};
use tollgate_protocol::*;

#[derive(Default)]
pub struct Model {
    pub channels: BTreeMap<ChannelId, Channel>,
    relays: BTreeMap<RelayId, Relay>,
    /// The highest figure that each prober has sent in the epoch that is not settled.
    votes: BTreeMap<(RelayId, ProberId), Rate>,
    last: Option<EpochSummary>,
    /// Each relay, and the epochs in which it had a committee.
    probed: BTreeSet<(RelayId, Epoch)>,
}

pub struct Channel {
    pub state: ChannelState,
    /// The last epoch after whose settlement it must be gone, and before which it must be there. A closed
    /// one stays beyond that while it can be disclosed.
    last_epoch: Epoch,
    /// By the end of that epoch.
    is_disclosed: bool,
}

#[derive(Default)]
struct Relay {
    /// Since the last settlement.
    saved: u64,
    held: u64,
    /// All its caps less all its pay, in thousandths of a bit.
    room: u128,
}

impl Model {
    /// The epoch in which claims count.
    pub fn epoch(&self) -> Epoch {
        self.last.as_ref().map_or(Epoch(0), |summary| summary.epoch.next())
    }

    pub fn open(&mut self, params: &Params, terms: ChannelTerms) {
        let state = ChannelState { terms, saved: ByteCount::ZERO, closed: false };
        let last_epoch = terms.expires.plus(params.claim_epochs - 1);
        assert!(
            self.channels
                .insert(terms.id, Channel { state, last_epoch, is_disclosed: false })
                .is_none()
        );
    }

    pub fn renew(&mut self, id: ChannelId, amount: ByteCount) {
        let state = &mut self.channels.get_mut(&id).unwrap().state;
        assert!(!state.closed);
        state.terms.deposit += amount;
    }

    pub fn claim(&mut self, params: &Params, receipt: &Receipt) -> Result<(), Refusal> {
        let channel = self.channels.get_mut(&receipt.channel).ok_or(Refusal::UnknownChannel)?;
        let ChannelState { terms: ChannelTerms { id, relay, deposit, .. }, saved, closed } =
            channel.state;
        match receipt.total {
            total if total > deposit => return Err(Refusal::OverDeposit { deposit }),
            total if total > saved && closed => return Err(Refusal::ClosedChannel),
            total => channel.state.saved = saved.max(total),
        }
        self.relays.entry(relay).or_default().saved += (channel.state.saved - saved).0;
        if receipt.total == deposit {
            self.close(params, relay, id);
        }
        Ok(())
    }

    pub fn close(&mut self, params: &Params, by: RelayId, id: ChannelId) {
        let forgotten = self.epoch().plus(params.closed_epochs);
        if let Some(channel) = self
            .channels
            .get_mut(&id)
            .filter(|channel| channel.state.terms.relay == by && !channel.state.closed)
        {
            channel.state.closed = true;
            channel.last_epoch = forgotten;
        }
    }

    pub fn disclose(&mut self, id: ChannelId) {
        let now = self.epoch();
        if let Some(channel) = self.channels.get_mut(&id) {
            channel.is_disclosed |= channel.last_epoch >= now;
        }
    }

    pub fn vote(&mut self, relay: RelayId, prober: ProberId, bps: Rate) {
        let vote = self.votes.entry((relay, prober)).or_default();
        *vote = bps.max(*vote);
    }

    /// Promises 1, 2 and 4 for an epoch's rows, and that it follows the one before.
    pub fn settle(&mut self, version: Version, params: &Params, settlement: &Settlement) {
        let burns = version < Version::FOURTH;
        let Settlement { summary, payouts, measurements, .. } = settlement;
        assert_eq!(summary.epoch, self.epoch());
        if let Some(last) = &self.last {
            assert_eq!((summary.previous, summary.start_ms), (last.root(), last.end_ms));
        }
        let length_ms = u128::from(summary.end_ms.ms_since(summary.start_ms));
        for row in payouts {
            let relay = self.relays.entry(row.relay).or_default();
            assert_eq!(row.signed_bytes.0, std::mem::take(&mut relay.saved), "lost or doubled");
            assert!(row.probe_bytes <= row.signed_bytes);
            assert!(burns || row.burned_bytes == ByteCount::ZERO, "pay was burned: {row:?}");
            let gone = row.probe_bytes + row.paid_bytes + row.burned_bytes;
            relay.held = relay.held + row.signed_bytes.0 - gone.0;
            assert_eq!(row.held_bytes.0, relay.held);
            assert_eq!(row.amount + row.fee, row.paid_bytes.price());
            assert_eq!(row.fee.0, row.paid_bytes.0 * params.fee_ppm / 1_000_000);

            let cap = u128::from(row.capacity_bps.unwrap_or_default().0) * length_ms;
            let room = (relay.room + cap).checked_sub(8_000 * u128::from(row.paid_bytes.0));
            relay.room = room.expect("paid over the cap");
            let held_back = row.held_bytes + row.burned_bytes > ByteCount::ZERO;
            assert!(
                !held_back || u128::from(row.paid_bytes.0) >= cap / 8_000,
                "held under the cap"
            );
            if let Some(score) = row.capacity_bps {
                let backs = |(&(relay, _), &bps): (&(_, _), _)| relay == row.relay && bps >= score;
                let backers = self.votes.iter().filter(|&vote| backs(vote)).count();
                assert!(2 * backers > params.committee_size as usize, "no majority for {row:?}");
            }
        }
        for (id, relay) in &self.relays {
            let has_row = payouts.iter().any(|row| row.relay == *id);
            let is_on_roster = measurements.iter().any(|row| row.relay == *id);
            let is_owed = relay.saved > 0 || (burns || is_on_roster) && relay.held > 0;
            assert!(has_row || !is_owed, "{id} has no row");
        }
        let held: u64 = self.relays.values().map(|relay| relay.held).sum();
        assert_eq!(summary.supply.held, ByteCount(held).price());
        let drawn = measurements.iter().filter(|row| !row.committee.is_empty());
        self.probed.extend(drawn.map(|row| (row.relay, summary.epoch)));
        self.channels.retain(|_, Channel { state, last_epoch, is_disclosed }| {
            let opened = params.opening(state.terms.expires);
            let may_be_disclosed = self.probed.contains(&(state.terms.relay, opened))
                && opened.plus(Reports::LATE_EPOCHS) > summary.epoch
                && (!*is_disclosed || version < Version::FOURTH);
            *last_epoch > summary.epoch || state.closed && may_be_disclosed
        });
        self.votes.clear();
        self.last = Some(summary.clone());
    }

    /// Every channel is as the model has it, and the money adds up.
    pub fn check(&self, ledger: &Ledger) {
        assert_eq!(ledger.record_counts().channels, self.channels.len());
        let mut escrow = Amount::ZERO;
        for (&id, Channel { state, .. }) in &self.channels {
            assert_eq!(ledger.channel(id), Some(*state));
            if !state.closed {
                escrow += (state.terms.deposit - state.saved).price();
            }
        }
        assert_eq!(ledger.supply().escrow, escrow);
        let purses = [0, 1, 2].map(|index| ledger.purse(crate::world::purse(index).id()));
        assert_eq!(purses.iter().map(|purse| purse.escrow).sum::<Amount>(), escrow);
        let open = self.channels.values().filter(|channel| !channel.state.closed).count();
        assert_eq!(purses.iter().map(|purse| purse.channels as usize).sum::<usize>(), open);
        assert_eq!(ledger.supply().total(), ledger.issued());
    }
}
