//! A relay's receipts: those that it holds when the load begins, and those that are still to come.

use std::collections::{BTreeMap, VecDeque};

use tollgate_protocol::{
    ByteCount, ChannelId, Params, Receipt, RelayId, SecretKey, Signature, Timestamp,
};
use tollgate_relay::{LedgerTime, PendingClaims};

use super::EPOCH;
use super::traffic::Arrival;
use crate::generator::PackedKey;

pub struct Books {
    /// Its receipts are [not signed yet](PackedKey).
    pub pending: PendingClaims,
    coming: VecDeque<Arrival>,
    /// Only those that will be claimed, since the ledger of every validator must fit in one machine.
    channels: BTreeMap<u32, (ChannelId, PackedKey)>,
    end: Timestamp,
    /// What those channels' last receipts add up to.
    pub owed: ByteCount,
}

/// When things happen. The spans are counted from the end.
#[derive(Clone, Copy)]
pub struct Span {
    pub end: Timestamp,
    /// From then until the load begins, claims are taken to be saved at once, and reach no validator.
    pub modelled_ms: i64,
    pub load_ms: i64,
}

impl Books {
    /// As they stand when the load begins. `key` gives that of a channel.
    pub fn new(
        relay: RelayId,
        params: &Params,
        mut arrivals: Vec<Arrival>,
        span: Span,
        key: impl Fn(u32) -> SecretKey,
    ) -> Self {
        let begun = |arrivals: Vec<Arrival>, channels| {
            let pending = PendingClaims::new(relay, params, Vec::new());
            let coming = arrivals.into();
            let mut books =
                Self { pending, coming, channels, end: span.end, owed: ByteCount::ZERO };
            books.model(span);
            books
        };
        // Keys are dear, so a first pass without them finds the channels that need one.
        let unsaved = begun(arrivals.clone(), BTreeMap::new()).last_totals();
        arrivals.retain(|arrival| unsaved.contains_key(&placeholder(arrival.channel)));
        let mut channels = BTreeMap::new();
        for arrival in &arrivals {
            channels.entry(arrival.channel).or_insert_with(|| {
                let key = key(arrival.channel);
                (key.id(), PackedKey::new(&key))
            });
        }
        let mut books = begun(arrivals, channels);
        books.coming.shrink_to_fit();
        books.owed = books.last_totals().into_values().sum();
        books
    }

    pub fn channels(&self) -> impl Iterator<Item = ChannelId> {
        self.channels.values().map(|(id, _)| *id)
    }

    /// Takes the receipts that have arrived by now.
    pub fn receive(&mut self, now: Timestamp) {
        let now_ms = now.0 as i64 - self.end.0 as i64;
        while let Some(arrival) = self.coming.pop_front_if(|arrival| arrival.ms <= now_ms) {
            let time = self.time(arrival.ms);
            self.pending.handle_receipt(self.receipt(&arrival), ByteCount(arrival.more), time);
        }
    }

    /// Makes the sweeps that come before the load.
    fn model(&mut self, Span { modelled_ms, load_ms, .. }: Span) {
        let mut time = self.time(modelled_ms);
        let last = self.time(load_ms).now;
        loop {
            self.receive(time.now);
            while let Some(claims) = self.pending.poll_claims(time) {
                self.pending.handle_saved(&claims, &[]);
            }
            if time.now == last {
                return;
            }
            time.now = self.pending.poll_timeout(time).map_or(last, |next| next.min(last));
        }
    }

    /// The last total of each channel that has something to claim.
    fn last_totals(&self) -> BTreeMap<ChannelId, ByteCount> {
        let held = self.pending.unsaved().filter_map(|unsaved| unsaved.receipt);
        let coming = self.coming.iter().map(|arrival| self.receipt(arrival));
        let mut totals = BTreeMap::new();
        totals.extend(held.chain(coming).map(|receipt| (receipt.channel, receipt.total)));
        totals
    }

    fn receipt(&self, arrival: &Arrival) -> Receipt {
        let total = ByteCount(arrival.total);
        match self.channels.get(&arrival.channel) {
            Some((id, key)) => key.unsigned_receipt(*id, total),
            None => {
                let channel = placeholder(arrival.channel);
                Receipt { channel, total, signature: Signature([0; 64]) }
            }
        }
    }

    fn time(&self, ms: i64) -> LedgerTime {
        let now = Timestamp(self.end.0.saturating_add_signed(ms));
        LedgerTime { now, epoch: EPOCH, epoch_ends: self.end }
    }
}

fn placeholder(channel: u32) -> ChannelId {
    let mut id = [0; 32];
    id[..4].copy_from_slice(&channel.to_le_bytes());
    ChannelId(id)
}
